# A full token forgot to mark the former anchor of an unordered source

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** Rows were inserted around the only consumed row of a deferred, unordered source. The source started again, and that row came twice without `may_repeat`.
- **Cause:** The position holds the hash of such a row, as it does for an anchor that is missing. Every shortened form of the position dropped the hash, and with it the mark.
- **Fix:** A shortened position keeps the hash. The least form, which has no space for it, marks all remaining rows of the source.
- **Cost:** About 7 bytes for a source that has lost its anchor, or those marks.
- **Test:** `TestShortenedPositionMarksItsFormerAnchor`, and the seed 9000012 of `TestChangesInDeferredSources`.
