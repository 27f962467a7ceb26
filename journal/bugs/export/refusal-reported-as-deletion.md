# A refusal was reported as a deletion

Found by an independent test of exports. A catch-up listed the files of an unreadable directory as `missing`, and `--review` said that the source no longer had the mails of a refused folder.

Cause: the ledger knew only the placeholder rows of IMAP and REST, and a query by id passes over a refused folder.

Fix: the ledgers of Go and of the web page know those of directories, buckets and OpenSearch too. A review fails at such a row, and asks a source with originals for each record that its query
did not find. Cost: one request for each tagged row that is gone.

Tests: `TestPassAddsAndMissesTheRightRows`, `TestReviewCallsNoRowGoneWhileAFolderIsRefused`, `TestReviewCallsNoRowGoneWhoseRecordTheSourceRefuses`.
