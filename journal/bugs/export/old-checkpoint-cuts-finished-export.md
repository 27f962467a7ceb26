# An old checkpoint cut a finished export

Found by an independent test of exports. A backup that deletes nothing held a finished export and an earlier checkpoint. The command
that should verify it cut the file, lost the rows that the source had deleted since, and renumbered a production.

Cause: any checkpoint outranked the manifest.

Fix: a manifest that describes the output outranks a checkpoint of no more bytes, which is removed once the output is verified.

Tests: `TestOldCheckpointBesideAFinishedExportChangesNoRow`, `TestOldCheckpointDoesNotCutAnOutputThatHasChanged`.
