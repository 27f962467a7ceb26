# The recipients in an mbox file took memory outside the accounts

- **Found by:** an independent test of the limits.
- **How it showed:** With a `memory_limit` of 128 MiB, a file of 9,000 messages with 70 recipients each got 503 on every attempt.
- **Cause:** Every address and name of every message was kept, with its duplicates, until the row was built.
- **Fix:** Each is kept once. The distinct ones are still not charged to the file.
- **Test:** `TestMailboxFileHoldsEachPartyOnce`.
