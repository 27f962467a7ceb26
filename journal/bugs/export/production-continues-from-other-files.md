# A production continued from files that it had not checked

Found by an independent test of exports. With an older copy of `VOL001.dat.export`, a catch-up lost one row and produced another twice.
It also certified natives and texts that had been deleted.

Cause: the producer skipped as many rows as it had produced, and verified the documents only when it had nothing to add.

Fix: every run verifies the documents, and compares the source and id of each produced row with the item list. A stored hash of the
export's prefix would not have covered earlier productions. Cost: a resume or a catch-up reads all natives and texts once.

Tests: `TestProductionRefusesAnExportDirectoryWithOtherRows`, `TestCatchUpOfAProductionVerifiesItsDocuments`.
