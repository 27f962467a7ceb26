# An empty output and a deleted one were confused

Found by an independent test of exports. Deleting the output of a scan without rows resumed the scan, and a finished export
without rows was started again or replaced.

Cause: only the size of the file was tested. Fix: the command also tests whether it has just created the file. No cost.

Tests: `TestOnlyADeletedOutputDiscardsAScanWithoutRows`, `TestFinishedExportWithoutRowsIsRecognized`.
