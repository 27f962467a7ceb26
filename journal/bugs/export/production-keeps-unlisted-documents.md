# A production kept files under the control numbers of other documents

Found by an independent test that killed a production after each file operation. If the rerun got a missing native back, `NATIVES` had two files for some control numbers, and the load file named one of them.

Cause: a run writes natives and texts before its checkpoint, and a rerun replaced them by name. The late family shifts the numbers, so the names differed in their extensions.

Fix: before it writes documents, a run removes those whose numbers the load file lacks. That costs one listing of the two directories.

Test: `TestRerunOfAProductionRemovesTheUnlistedDocumentsOfAnInterruptedRun`.
