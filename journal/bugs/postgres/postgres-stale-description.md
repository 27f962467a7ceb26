# PostgreSQL answered wrongly after a column changed its type

- **Found by:** an independent test of servers that change.
- **How it showed:** For a minute after a column became an array, `label:legal` gave 0 of 6 rows.
- **Cause:** A connection kept its description of the table until it was idle.
- **Fix:** Each page and count verifies the description in the same transaction. After a change it fails with a retryable error, and every connection describes the table again.
- **Cost:** One catalog query in each transaction, in the same round trip.
- **Test:** `TestChangedColumnTypeGivesNoWrongAnswer`
