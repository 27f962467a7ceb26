# A regex went on after its client had left, and matching counted as a source's silence

- **Found by:** an independent test of the limits.
- **How it showed:** Ten expressions over a file of 15 MB kept both cores busy with no client connected, and blocked the source for other users. A report with 100 suffix wildcards over a file of 12 MB
  failed with the source's `timeout`.
- **Cause:** Each expression read the whole text outside the guard that checks the context. The scheduler counts a sixth of a suspension as silence, and matching reported no progress.
- **Fix:** The guard checks the context and records progress after every 128 KiB that is matched. An expression reads a longer run through a reader that ends with the context.
- **Test:** `TestRegexOverALongTextEndsWithItsContext`, `TestCancelledRowIsNotEncoded`, `TestMatchingOfALongTextRecordsProgress`.
