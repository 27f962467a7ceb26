# Most tests of exports used a path that no node uses

Found while the fallback for a stream without sources was removed. The mock of the API sent no sources, so the manifests of most tests came from an explanation.

Fix: the mock describes its sources as a node does, and the command and the web page refuse a stream that names none. Only a checkpoint that an earlier release saved at the end of its walk still needs an explanation.

Tests: `TestStreamThatNamesNoSourcesFinishesNoExport`, `TestRunOnlyWritesManifestAfterFailedExplain`.
