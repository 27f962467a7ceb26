# `record --original` overwrote a file

Found by an independent test of exports. Two downloads of one name both succeeded, and one file was left.

Cause: the path was tested only before the transfer. Fix: it is created exclusively just before the rename. No cost.

Test: `TestRecordKeepsAFileThatAppearsDuringTheDownload`.
