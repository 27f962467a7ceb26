# Open: nodes with different memory limits give different pages for one token

- **Found by:** a review of the documented limits.
- **Symptom:** A matching 12 MiB text file is on the page of a 256 MiB node, and only under `unsearchable:true` on a 64 MiB node.
- **Cause:** The memory for one file is a fraction of `memory_limit`, and the token does not record it.
- **Fixed in part:** An owner with another limit is passed over, so the serving node's own setting decides.
- **Not fixed:** Refusing such a token would void every bookmark when `memory_limit` changes, and refusing the file would block its source. The remaining option, which was not tried, is to store the bound in the token and to pass it with each read.
- **Test:** `TestNodesWithDifferentMemoryLimitsGiveOnePageForOneToken`, marked as expected to fail.
