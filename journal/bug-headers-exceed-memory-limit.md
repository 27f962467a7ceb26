# Unfinished request headers took a node above its memory limit

- **Found by:** an independent test of the overload guards.
- **Symptom:** 9,000 connections with 60 KB of a header each took a node of 512 MiB to 710 MiB, without a sign-in.
- **Cause:** The bound on connections assumed 16 KiB for each, and a header may have 64 KiB.
- **Fix:** The bytes of a header beyond 16 KiB count against a budget until its request ends. The same load peaked at 352 MiB.
- **Cost:** While the budget is used up, a connection that sends such a header is closed.
- **Test:** `TestLargeHeadersShareABudget`.
