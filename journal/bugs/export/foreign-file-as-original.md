# A user's file was listed as an original, or deleted

Found by an independent test of exports. A text conversion beside a PDF replaced it in the item list, and dot files were
deleted.

Cause: a rerun took any name with the row number for the original.

Fix: a rerun keeps only a file whose hash is in the verified item list or in a receipt of its download, and removes only
names of the form of its own temporary files. Cost: an unfinished export of an earlier release has no receipts, so its
originals are downloaded again and compared.

Tests: `TestRerunKeepsForeignFilesOutOfTheItemList`, `TestRerunRefusesAnEditedOriginalOfAnUnfinishedExport`.
