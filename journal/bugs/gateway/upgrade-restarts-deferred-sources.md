# After an upgrade, an interleave through a gateway read unchanged sources again

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A token of 0.6.0 over 60 buckets gave 206 of 2,400 files twice, and 1,681 with `may_repeat`.
- **Cause:** Such a position is a count of matches and an anchor. A later release matches more files, so the count differed, and the source was restarted.
- **Fix:** In a bucket, a directory or a source that is ordered by id, no row moves, so an anchor of at least 24 bits is enough. Other sources still restart with marks.
- **Cost:** The search for a deleted anchor reads further before the source is restarted.
- **Test:** `TestPositionInTheOrderOfIDsIsFoundAfterOtherMatches`.
