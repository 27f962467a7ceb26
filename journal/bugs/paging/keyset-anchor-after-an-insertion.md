# An insertion before the anchor of a deferred keyset repeated it unmarked

- **Found by:** an independent test of recorded histories.
- **How it showed:** With 60 keyset sources, the last delivered row of a deferred one came again without `may_repeat`.
- **Cause:** Without its cursor, the position took an anchor that had moved back for a deleted one.
- **Fix:** That anchor is marked wherever it comes.
- **Cost:** A token that drops its digests forgets this mark, unless the same reply has shown the anchor.
- **Test:** `TestKeysetWithoutItsCursorMarksAnAnchorThatAnInsertionHasMoved`.
