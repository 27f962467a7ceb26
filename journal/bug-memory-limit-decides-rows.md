# Nodes with different memory limits gave different pages for one token

- **Found by:** a review of the documented limits.
- **How it showed:** A matching 12 MiB text file was on the page of a 256 MiB node, and only under `unsearchable:true` on a 64 MiB node.
- **Cause:** The memory for one file is a fraction of `memory_limit`, which also depends on `peers`, and the token did not record it.
- **Fix:** The plan stores the bound of the first page, and the S3, REST and IMAP connectors apply it. A node with less fails with `source_reconfigured`, which names `memory_limit`, only when a file needs more than it has. `restart_sources` adopts the lower bound. An owner with another limit is passed over.
- **Cost:** A few bytes of the token. A raised limit applies only to new searches.
- **Test:** `TestNodesWithDifferentMemoryLimitsGiveOnePageForOneToken`, `TestRowsFollowTheFileMemoryOfTheRequest` (S3 and REST), `TestDovecotRowsFollowTheFileMemoryOfTheRequest`.
- **Open:** A token before format 4 holds no bound, so each node applies its own. So does each gateway; storing its bound in its cursors was not tried. `TestTokenWithoutAFileMemoryBoundGivesTheSameRowsOnEveryNode` and `TestGatewaysWithDifferentMemoryLimitsGiveTheSameRows` are marked as expected to fail.
