# An export did not sync its directories

Found by reading the code. After a power loss, the removal of a checkpoint could outlast the rename of the manifest, and an item list the rename of an original.

Fix: each rename is followed by a sync of its directory. Originals share one for each 1,000 rows.

Cost: one more `fsync` for each checkpoint. A real power loss was not tried.

Test: `TestEachRenameIsDurableBeforeTheStepThatDependsOnIt` keeps only the entries of each directory's last sync. It fails without the sync after the item list, the manifest or the originals.
