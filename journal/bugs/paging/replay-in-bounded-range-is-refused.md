# A stored replay in a bounded range was refused

- **Found by:** a new seed of `TestNavigationAcrossConcurrentChanges`.
- **How it showed:** After a recovering page, a source that no longer changed failed with `source_changed`.
- **Cause:** The reader dropped the bound of a loose range, and with it the replay. Its new hint missed, which counted as a failure of the stored replay.
- **Fix:** Without the bound, the reader may start another replay.
- **Cost:** That replay.
- **Test:** `TestNavigationAcrossConcurrentChanges`, seed 140004162
