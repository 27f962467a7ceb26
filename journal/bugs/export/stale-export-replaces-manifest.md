# An export whose output was deleted overwrote its successor's manifest

Found by an independent test of exports. The manifest claimed 9,000 rows for a file of 30.

Cause: the lock is on the inode, and the other files are written by path.

Fix: each rename first checks that the path still names the locked file, and the output is hashed again while the item list
is written. Cost: that hash.

Tests: `TestExportOfADeletedOutputLeavesItsSuccessorAlone`, `TestOutputThatIsEditedDuringTheExportGetsNoManifest`.
