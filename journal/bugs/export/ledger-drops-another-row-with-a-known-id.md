# A ledger dropped another row with a known id

Found by independent tests of exports and of operations. `--restart-sources` after a change of `id_column` or `search_path` dropped up to half of
the records, also through a gateway. A catch-up took a new mail for an exported one if a restored folder had reused its UID and either had no Message-ID.
A source whose ids are not unique lost every row but the first of each id.

Cause: an id counted as proof unless the client had learned of a reconfiguration, and a missing Message-ID counted as a withheld header.

Fix: a walk compares the fields of every row, and a pass [holds a changed row](../../decisions/ledger.md) to its end. A mail matches without its header only if
`unsearched_fields` says so. A restart always asks whether the source was reconfigured. The web page has the rule for mail, and its export that for fields.

Cost: a row that is edited and delivered again is exported in both versions, the second with `may_repeat`. `BenchmarkRun` fell from 169,000 to 145,000 rows a second
for JSON Lines and from 103,000 to 98,000 for CSV, in one run each on a busy machine. The Go client holds the edited rows of a pass in memory, and a `Save` meanwhile restarts the pass.

Tests: `TestRowsThatShareAnIDAreAllExportedAndCaughtUp`, `TestRowsThatShareAnIDAreAllDelivered`, `TestRestartRepeatsNoRowAndKeepsAnotherUnderAKnownID`,
`TestRestartRecordsAReconfigurationThatTheScopeHides`, `TestPassAddsAndMissesTheRightRows`.

A catch-up after such a change [had the same fault](catch-up-misses-redefined-ids.md).
