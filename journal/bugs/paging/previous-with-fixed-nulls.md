# Previous pages were wrong if rows without a time keep their end in both orders

- **Found by:** an independent test of the paging core.
- **How it showed:** A previous page lacked those rows, and its next token repeated rows.
- **Cause:** A turn assumed that the opposite order is the exact reverse.
- **Fix:** Rows that lead both orders are read from the start when a backward walk reaches its end. A delivered row that ends both orders ends Previous, with `unordered_ties`.
- **Second reading:** An independent test of the fix found rows that end both orders on previous pages, rows that lead both orders twice after a turn among rows without a time, and a lasting refusal of a turn inside them. A backward stream drops the first, starts after the second, and does not take the count of a turned position for a shift (`TestRowsThatEndBothOrdersDoNotPrecedeTheFirstPage`, `TestTurnAmongAnotherSourcesRowsWithoutATime`, `TestPreviousPagesInsideRowsThatLeadBothOrders`).
- **Cost:** One request for each page with such rows, and up to four at the end of a backward stream.
- **Test:** `TestRowsWithoutATimeThatLeadBothOrdersPrecedeAStartTime`, `TestPreviousPagesEndAtRowsWithoutATimeThatEndBothOrders`
