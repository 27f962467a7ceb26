# The run-ahead guard took an insertion for a cycle

- **Found by:** an independent tester of the paging core, in recorded walks over changing sources; repeated on a node.
- **How it showed:** A healthy source with `loop_guard: run_ahead` and cursors that hide an offset was refused with `cursor_loop`, which clients do not retry.
  With one insertion after each of its first four requests, that hit 10 of 10 first pages.
- **Cause:** The two cursors start at the same row and are read by separate requests. A row that arrives between those shifts the ahead cursor's rows, as a cycle does.
- **Fix:** The guard reads the pair again, and refuses only if three reads show the cycle.
- **Cost:** Two more reads of the pair before a real cycle is refused. A source that gains a row during every read is still refused, and the same token works later.
- **Test:** `TestInsertionBetweenTheTwoReadsIsNoCycle`.
