# Unfinished request headers took a node above its memory limit

- **Found by:** an independent test of the overload guards.
- **Symptom:** 9,000 connections with 60 KB of a header each took a node of 512 MiB to 710 MiB, without a sign-in. Headers of
  1,500 short fields took it to 1,151 MiB.
- **Cause:** The bound on connections assumed 16 KiB for each. A header may have 64 KiB, and one of short fields takes ten times
  its length once it is parsed.
- **Fix:** The bytes of a header beyond 16 KiB count against a budget until its request ends. While live memory is near the limit,
  only 256 headers may exceed 2 KiB. The first load then peaked at 352 MiB.
- **Cost:** In either state, a connection that sends such a header is closed.
- **Test:** `TestLargeHeadersShareABudget`, `TestOnlyShortHeadersAreReadWhileMemoryIsExhausted`.
