# One expiry failed a page, because the check of a loop sent expired cursors

- **Found by:** the oracle of `workloads/live.yaml`, with seed 901.
- **How it showed:** `cursor_expired` in `newest` for a healthy source, in a request that met one expiry. With 600 short walks in `newest`, 3 pages in 40 s.
- **Cause:** Retention had deleted the anchor and all unread rows, and an arrival made a reply of the replay lead back. That looks like a loop, so the
  reader repeats its recorded requests. The record still held cursors from before the expiry. Their failure counted as an expired replay, and each further
  replay kept the record and ended in the same way. A trace of the workload showed this.
- **Fix:** An expiry discards the record and the signs of a loop. A real loop recurs in the replay.
- **Cost:** None.
- **Test:** `TestOneExpiryAfterAnArrivalDuringAReplayFailsNoPage`. Without the fix, 19 of its 96 cases fail.
