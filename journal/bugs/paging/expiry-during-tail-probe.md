# One expired cursor failed a page of a seekable source

- **Found by:** the oracle of `workloads/live.yaml`.
- **How it showed:** `cursor_expired` in `oldest`, for a source with empty replies.
- **Cause:** The probe for rows without a time follows cursors past empty replies, and nothing recovered them. This was traced in a test with the same error, not in the recorded run.
- **Fix:** The probe starts again once.
- **Cost:** None without an expiry.
- **Test:** `TestOneExpiredCursorFailsNoRequest`.
