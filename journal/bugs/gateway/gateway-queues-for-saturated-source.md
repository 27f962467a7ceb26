# A gateway queued pages for a saturated source until their timeout

- **Found by:** the runs at full size, and an independent test of the limits.
- **Symptom:** 300 clients of a source that serves 50 requests a second waited up to `source_timeout`, and then got an error that named the source.
- **Cause:** Reads in a source's queue cause no lag and hold no memory, so no admission control saw them.
- **Fix:** If reads time out in the queue of a source that has more than 64 reads of pages and still replies, a page whose first read has queued for 750 ms gets `overloaded`. The queue is fair, so that hits the heaviest callers.
  The p99 of that test is now 1.5 s, and was 2.0 s in one run on a busy machine.
- **Cost:** The first version [refused bursts](gateway-refuses-bursts.md). Pages with `allow_incomplete`, scans, and reads that another replica schedules wait as before.
- **Not changed:** Idle connections. One takes 19 KB without TLS, so the 6,900 above which a gateway of 512 MiB closes them already take a quarter of it. With TLS they take more.
- **Test:** `TestGatewayRefusesPagesThatQueueForASaturatedSource`, `TestFirstReadOfAPageIsRefusedOnlyInTheQueueOfASaturatedSource`.
