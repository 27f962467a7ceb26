# A catch-up took other records for edits after a change of `id_column` or `search_path`

Found by an independent test of exports. The pass added nothing and was complete, although the ids named other records. `id_field` of OpenSearch and `response.id` and the account of a REST source had the same effect.

Cause: a pass has no token that pins these settings, and the scope lacked them.

Fix: the scope has their hash. Two scopes differ by it only if both have one, so the stored scopes of 0.7.0 stay equal. The command, the Go client and the web page then compare rows by their fields.
Keeping a token in the manifest was rejected: a manifest is handed on, a key can be removed, and a token does not show a change behind a gateway before a read.

Cost: the text of these scopes has changed.

Open: an export or a ledger of 0.7.0 has no hash until its first pass. Taking that for a change would append every row that this release extracts differently (`TestFirstCatchUpOfAnEarlierExportNoticesThatItsIDsWereRedefined`).

Tests: `TestCatchUpAfterAChangeOfSearchPathAddsTheOtherRecords`, `TestScopeChangesWithEachSettingThatDefinesTheIDs`, `TestCatchUpAddsAnotherRecordOnlyAfterTheIDsAreRedefined`, `TestPassAddsAnotherRecordOnlyAfterTheIDsAreRedefined`.
