# An arrival hid the rows of a source that had no time

- **Found by:** the engine's fuzzers.
- **How it showed:** In `newest`, an unread source lost its only row when it gained one with a time.
- **Cause:** The rows then led the source, and the resume skipped to the watermark.
- **Fix:** A source whose head has no time is not skipped.
- **Test:** `TestRowWithoutATimeLeadsItsSourceAfterAnArrival`
