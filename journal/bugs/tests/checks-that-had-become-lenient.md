# Several checks no longer showed what they were written for

- **Found by:** a review of the changes of tests up to 62fbb870.
- **How it showed:** The suite passed with two bugs that it had found, and would have passed if the engine refused every changed unordered source.
- **Cause and fix:**

| Check | What it had lost | Now |
| --- | --- | --- |
| `TestShiftsBeforeUnchangedTiesMarkNone`, `TestNodesThatShareAnOverloadedSourceBoundItsQueueTogether` | They ran in one order of concurrent requests, in which their bugs do not show. | They try seeded orders, and are expected to fail. The one order remains as a test of its own. The other tests of congestion have no fixed order again. |
| `requireEachRowOnceOrRestart` | It accepted a refusal in every case. | `testdata/restart_outcomes.txt` pins each outcome. It shows that most of these cases are refused, such as 1,113 of 1,152 shuffles. |
| `TestEditThatMovesRecentRowsAheadFailsNoExport` | It accepted unmarked repeats of the edited rows. | It has its earlier assertion, and is expected to fail. The later one remains as a test of its own. |
| `TestShuffleThatKeepsTheSuccessorHidesNoRow` | It was deleted, while two checks still excused its bug. | It is back as an expected failure. Three other comments name the test that shows their bug. |
| `TestFaultyReplicaFailsNoPageAndIsAvoidedUntilItRecovers` | One gateway had a `source_timeout` of a minute. | It has the default. |
