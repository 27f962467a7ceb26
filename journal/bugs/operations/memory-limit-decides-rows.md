# Nodes with different memory limits gave different pages for one token

- **Found by:** a review of the documented limits.
- **How it showed:** A matching 12 MiB text file was on the page of a 256 MiB node, and only under `unsearchable:true` on a 64 MiB node.
- **Cause:** The memory for one file is a fraction of `memory_limit`, which also depends on `peers`, and the token did not record it.
- **Fix:** The plan stores the bound of the first page, and the S3, REST and IMAP connectors apply it. A node with less fails with `source_reconfigured`, which names `memory_limit`, only when a file needs more than it has. `restart_sources` adopts the lower bound. An owner with another limit is passed over.
- **Cost:** A few bytes of the token. A raised limit applies only to new searches.
- **Test:** `TestNodesWithDifferentMemoryLimitsGiveOnePageForOneToken`, `TestRowsFollowTheFileMemoryOfTheRequest` (S3 and REST), `TestDovecotRowsFollowTheFileMemoryOfTheRequest`.
- **Gateways:** The printed entry holds the gateway's bound, the plan stores it in the same column, and each request sends it. Entries must be printed again, also after a change of `memory_limit`. `TestGatewaysWithDifferentMemoryLimitsGiveTheSameRows`.

## What cannot hold

A token before format 4 holds no bound, nor does one whose gateway entry had none. Take two fleets with one key, of 64 MiB and of 256 MiB,
and a search that has not reached a large file. Both issue the same token, and after an upgrade each must go on with the rows that it gave
before. So for that token a node has to apply its own limit, and two nodes that differ give different rows.
`TestTokenWithoutAFileMemoryBoundGivesTheSameRowsOnEveryNode` is marked as expected to fail.
