# A changed constant at a gateway ended a walk as complete

- **Found by:** an independent test of the gateways.
- **Symptom:** 50 of 300 rows of a PostgreSQL table, and then `end`.
- **Cause:** The check of the stream format waited for the format of the source. With the new constant no row could match, so the source was never asked.
- **Fix:** The gateway checks the format of such a stream at once. A position that holds the format of a source proves that the stream was not empty.
- **Cost:** None.
- **Test:** `TestConstantThatEmptiesAStreamIsRefused`.
