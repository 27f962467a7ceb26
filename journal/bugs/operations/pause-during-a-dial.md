# A node that was paused during a dial named the source

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** After a pause longer than `source_timeout`, most pages were 502 `timeout`.
- **Cause:** Dials had a wall-clock deadline.
- **Fix:** The dials of HTTP, IMAP and PostgreSQL sources, and the fetch of an OpenSearch mapping, count their timeout in 16 steps, of which a pause ends one.
- **Cost:** A goroutine for each dial.
- **Test:** `TestNodeThatIsPausedDuringADialDoesNotBlameTheSource`.
