# An interrupted `--originals` ruined a finished export

Found by an independent test of exports. After a kill, every rerun said that the item list had changed.

Cause: the list was replaced before the manifest. Fix: the new manifest is on disk as `FILE.manifest.json.pending` first, and
a rerun publishes or removes it. Cost: one rename.

Test: `TestAmendmentSurvivesAFailureAtEachFile`.
