# Arrivals keep a walk from ending after retention (open)

- **Found by:** the oracle of `workloads/live.yaml`, with its groups replaced by 600 short walks in `newest`.
- **How it shows:** 5 of 40,675 pages were refused with `source_changed` for a healthy source. No row was lost.
- **Cause:** Retention has deleted the anchor and all unread rows. Only a replay in which no reply leads back proves that, and each arrival before a
  hidden offset makes one lead back.
- **Attempt:** Refusing only if the last reply repeats rows of the window let the walk end. It also ended the walk of a source that returns its first
  page for every cursor, without an error (`TestFaultyReplyIsRejected`), so it was undone.
- **Test:** `TestWalkEndsUnderArrivalsAfterRetentionOfItsAnchor` is expected to fail.
