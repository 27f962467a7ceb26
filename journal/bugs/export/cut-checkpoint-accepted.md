# A checkpoint that was cut before its tally was a valid page token

- **Found by:** an independent test of the paging core.
- **How it showed:** An export from it ended with 901 of 1,000 rows.
- **Cause:** The first part of a checkpoint was an ordinary token.
- **Fix:** It has a page size that no request can have, and only a count accepts it.
- **Cost:** None.
- **Test:** `TestCutCheckpointIsNoPageToken`
