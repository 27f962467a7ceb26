# A healthy export never wrote a row

Found by independent tests of exports and of faults. With 150 ms to a source and 1 match in 100, the node sent nothing for
over two minutes. The client and the balancer gave up, and each retry read the same rows again. A page of 1,000 rows failed likewise.

Cause: a checkpoint needed 2,000 matches or 1,024 replies, and nothing else was sent.

Fix: a page of an export ends before the first reply that it needs after 5 s. While it waits longer, the stream repeats its
checkpoint every 15 s, which released clients read. No clock ends a page of a search, so `heartbeat=true` sends spaces before its body.
Status 102 was rejected, because some clients take it for the final status. Counts already report every 5 s.

Cost: more checkpoints and audit lines in a slow export. The first batch, from which a CSV takes its undeclared columns, can be
shorter. A page that follows a heartbeat is not compressed.

Tests: `TestSlowExportSavesItsPositionAsTimePasses`, `TestExportAndCountSendHeartbeatsWhileTheyWaitForAQuota`, `TestSlowPageSendsHeartbeatsOnRequest`.
