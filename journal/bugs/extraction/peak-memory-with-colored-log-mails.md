# Concurrent exports of large mails with colors exceeded `memory_limit`

- **Found by:** an independent test of [decoded copies](proximity-between-mail-passages.md).
- **How it showed:** Four concurrent exports of mails with colored logs of up to 1 MB took a node to 511 to 561 MiB at the default of 512, on 32 busy cores. With a limit of 128 MiB, and 32 threads on two cores, it reached 192 MiB.
- **Cause:** The excess was garbage. Matching and encoding copy a text several times, and only a reservation above a request's earlier peak waited for an overdue collection.
- **Fix:** Each window, and the encoding and the evaluation of a row above 128 KiB, wait for that collection too. Two runs at 128 MiB peaked at 124 and 125 MiB. The default limit was not measured again.
- **Cost:** None while the process is within the runtime's limit.
- **Test:** `TestAllocationWaitsForACollectionOnlyAboveTheRuntimeLimit` covers the wait. No test covers the peak, which depends on the timing of the collector.
