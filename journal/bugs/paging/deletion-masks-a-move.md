# A deletion masks a move in an unordered source

- **Found by:** seed 82009088 of `TestLiveSources`.
- **Symptom:** about 80 unchanged rows were lost.
- **Cause:** an edit moved 30 consumed rows to the end. A deletion of 200 rows during a replay made its hidden offset skip the anchor, and left the moved rows at a smaller index than before. They were taken for the position.
- **Fix:** a run of fingerprints at a smaller index counts only if it directly preceded the anchor, or if the successor or the order of the ids confirms it. Otherwise the search goes on, and can end in `source_changed`.
- **Cost:** that refusal also comes if deletions alone remove earlier rows and the last two consumed ones, and the successor is deleted or unknown.
- **Test:** that seed, and `TestDeletionThatMasksAMoveOfConsumedRowsHidesNoRow`.
