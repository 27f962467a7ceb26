# Three omissions of a rerun of an export

Found by an independent test of exports. A rerun left the temporary files of a killed run, did not record an operator who was
interrupted during the originals, and needed two runs with `--restart-sources` after a second loss of position.

Fix: it removes those files, saves the checkpoint before the originals, and restarts at once if the loss precedes its first
row. No cost.

Tests: `TestRerunRemovesOnlyItsOwnTemporaryFiles`, `TestManifestDescribesTheWalkAndNotThePresentSources`,
`TestRerunRestartsASourceWhosePositionWasLostBetweenRuns`.
