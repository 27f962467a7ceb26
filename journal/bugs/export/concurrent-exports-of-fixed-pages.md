# A small node refused concurrent exports of large fixed pages

- **Found by:** the measurements of [export-memory.md](../../decisions/export-memory.md), repeated by an independent test with `fedsearch export`.
- **Symptom:** Three commands export 30 sources with fixed pages of 1,000 rows from a node of 128 MiB, and get `overloaded` repeatedly.
  With replies of 0.1 s, their retries finish all three with every row once. With replies of 1 s, one command uses up its retries and
  exits 1 with an unfinished export, as with 311a144. No source is named, and the node stays within its limit.
- **Cause:** An export holds a whole reply of each source, and a fixed page cannot be made smaller. It is admitted with less than that,
  and three of them exceed the 22% of `memory_limit` that exports share.
- **Fix:** An export that lacks memory because of the others releases all of its own, waits with heartbeats until they leave what it
  needed, and resumes from its last checkpoint.
- **Cost:** It reads the discarded replies again. After a minute it still gets `overloaded`, since another node may have space, and so does
  a new export on a full node. A client whose only node stays full can therefore still use up its retries, and must resume later.
- **Test:** `TestConcurrentExportsOfFixedPagesAreNotRefused`, `TestExportThatWaitsTooLongForMemoryIsRefused`.
