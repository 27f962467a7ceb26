# A gateway refused bursts that a healthy source served in time

- **Found by:** an independent test of the work on [costly sources](../../decisions/costly-sources.md). No release had it.
- **Symptom:** Of 150 simultaneous pages at a source with `requests_per_second: 50`, 62 got `overloaded`, and so did 90 of 200 with `max_concurrency: 8`.
  So did 63 of 160 at a source that takes 1.5 s for fixed pages of 640 KB, if a third of the rows matched or half were consumed. 521ee719 served all.
- **Cause:** The [timeout of 750 ms](gateway-queues-for-saturated-source.md) applied to every queue of more than 64 reads. And once fixed pages retained few rows,
  a source counted as large by the bytes of its whole replies, where it had counted by its matches after the position.
- **Fix:** The short timeout applies only for 2 s after a read has timed out in the queue, by `source_timeout` or by the short timeout itself. A source is large by the matches that its streams hold and drop.
- **Cost:** In the first `source_timeout` of a lasting overload, pages wait as they did in 0.7.0, and some name the source as `rate_limited`.
- **Test:** `TestGatewayServesABurstThatQueuesForLessThanTheTimeout`, `TestSourceIsSaturatedOnlyWhileReadsTimeOutInItsQueue`, `TestSourceIsLargeOnlyByTheMatchesAfterThePosition`.
