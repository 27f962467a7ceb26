# The manifest described the present sources, not the walk

Found by an independent test of exports. A source that was added during a short export was listed as searched. A retired
source or a revoked grant blocked the manifest for good.

Cause: the command explained the query, or an old token, after the last row.

Fix: the last line of the stream describes each source with the configuration that read it, and the checkpoint stores that.
For an older node or checkpoint, the explanation is refused if its number of sources or its rows differ from the walk. Cost:
a longer last line.

Tests: `TestManifestDescribesTheWalkAndNotThePresentSources`, `TestManifestIsRefusedIfOnlyTheQueryNamesChangedSources`.
