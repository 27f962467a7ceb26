# A test failed because a child process kept the lock of an export

`TestCatchUpRepairsBackdatedAndEditedRowsOfPostgreSQL` failed now and then with "another export may be writing". An independent test of
exports found the cause: a server that a parallel test starts shares the descriptor between `fork` and `exec`, and with it the `flock`.

Fix: the export unlocks its output before it closes it. The command itself starts no child process.

Test: `TestClosedOutputIsUnlockedWhileItsDescriptorIsShared`.
