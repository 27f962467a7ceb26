# A count behind a gateway said that no row was unread

- **Found by:** an independent test of the gateways.
- **Symptom:** `unread_row_count` was 0 for an account with 100 encrypted mails, which was also scanned again for each month.
- **Cause:** The node took the gateway's number of hits for the source's own count. That number is exact once a sample reaches the end, and has no unread rows.
- **Fix:** A count asks for the length of the stream, which the gateway calls exact only if it filters no row.
- **Cost:** A count that the gateway has to filter again reads the rows, as a direct one does.
- **Test:** `TestCountOfAFilteredSourceIsNotTakenFromItsHits`, `TestEveryRouteGivesTheSameAnswers`.
