# A catch-up read the query of an earlier export differently

- **Found by:** an independent test of upgrades.
- **How it showed:** `-from:(alice<TAB>1000)` was `NOT (a AND b)` in an export of 0.7.0, and `NOT (a OR b)` in its catch-up, with no sign.
- **Cause:** A manifest and a ledger hold the typed text, and a column in a field's parentheses or after a minus has become a list.
- **Fix:** A new export or ledger records that it has the present syntax. The catch-up of any other is refused if its text has two readings. The Go client asks the node, whose explanation has `reading_changed`.
  The web page takes its query from the token, where a line break is a space, and keeps the meaning.
- **Rejected:** Assuming the earlier reading. A client of 0.7.0 may have used a node of 0.8.0, and then the catch-up would miss rows.
- **Kept:** A catch-up has the corrected matching of names and prefixes, so it adds the rows that 0.7.0 missed.
- **Cost:** Such an export must be made again. Each walk of a ledger of 0.7.0 starts with one explanation.
- **Test:** `TestChangedReadingIsThatOfAListWhichGrammar6JoinedByAND`, `TestCatchUpRefusesAnEarlierExportWhoseQueryHasAnotherReadingNow`, `TestCatchUpOfAStoredLedgerRestatesAQueryThatIsRefusedAsAList`
