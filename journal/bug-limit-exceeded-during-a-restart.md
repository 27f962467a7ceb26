# A source got more requests than `max_concurrency` while a node restarted

- **Found by:** 1 of 74 runs of `e2e/promises`, on a loaded machine.
- **Symptom:** Two sources had 5 and 6 requests in flight for a limit of 4, for about 45 ms. None was canceled. That was 0.4 s into a fault
  of one node, probably the restart after `SIGTERM`.
- **Cause:** Not established. By the code, a node that refuses connections counts as exited, so `localVote.shortenHold` lends its votes
  again after twice the source's latency. A node that is still draining may use its leases for up to a second.
- **Fix:** None was attempted. The bug is open.
- **Test:** No deterministic test shows it.
