# A healthy source was refused with `cursor_expired`

- **Found by:** `workloads/live.yaml`, with seeds 903 and 2102. Its cursors expire every 10 seconds.
- **How it showed:** "a cursor cannot be recovered".
- **Cause:** An expiry after any three replays refused the page. That included replays after moved rows, and replays that each got further. The histories
  of those runs do not record which of the two it was; the test reproduces the second.
- **Fix:** Expired replays have a count of their own, which starts again whenever one passes more replies than all before it.
- **Cost:** A source whose cursors expire at random is replayed more often before it is refused.
- **Test:** `TestExpiredReplaysThatAdvanceAreRepeated`.
