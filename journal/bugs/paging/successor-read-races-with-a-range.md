# The read of the successor raced with a parallel range

- **Found by:** repeated runs of the REST model under the race detector, during a second reading of changed tests.
- **How it showed:** Ten runs gave six reports of a data race. No release has this bug.
- **Cause:** `learnSuccessor` reached its stream through the first range's reader, which a read in flight replaces in a seekable stream.
- **Fix:** It returns at once while the range has such a read. An unordered stream, which alone needs a successor, never has one.
- **Cost:** None.
- **Test:** `TestRESTWalkAcrossChanges` and `TestRESTCountAcrossChanges`, with `-race -count 10`.
