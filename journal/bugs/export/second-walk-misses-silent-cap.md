# A second walk missed a silent result cap, and recognized a reported one by its text

Found by an independent reading of the second walk. If a cap followed the last match with a time, the walk had as many rows as the ranges, and the rows without a time stayed missing in a checked source.
A reported cap counted only with one of two phrases, which the error of an undeclared REST cap lacks and which an error rule can contain.

Fix: a source that can have a cap is also read newest first, up to its first row with a time. A failure has the member `result_cap`, which gateways and peers pass on. The web page's check follows both rules.

Cost: one more stream for each group of native, REST and gateway sources that were read by ranges. A source without a match is scanned a third time. The web page drops no single source, so it reads
a group until each of its sources has given a row with a time. The layout of the gateways' protocol has changed.

Tests: `TestSecondWalkNoticesASilentResultCapAfterAllOtherMatches`, `TestProbeOfTheOppositeOrderDropsEachSourceAtItsFirstRowWithATime`, `TestOnlyTheMarkOfAFailureMakesItAResultCap`, `TestFailureAtAResultCapIsMarkedOnEveryRoute`, `web/test/unit/check.test.js`.
