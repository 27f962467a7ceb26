# OCR of a long scan failed with the source's `timeout`

- **Found by:** an independent test of the limits.
- **How it showed:** One scan of 60 pages made every text search of its directory fail, on each retry.
- **Cause:** The scheduler counts a sixth of a suspension as silence, and OCR reported no progress.
- **Fix:** Each finished page records progress for its own request, and for those that wait for a program.
- **Test:** `TestEachPageRecordsProgress`.
