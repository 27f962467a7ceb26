# The comparison with the recorded request counts depended on the scheduler

- **Found by:** repeated runs of the engine's tests on a busy machine.
- **How it showed:** `TestWalksKeepTheRecordedOrderAndCost` counted 594 to 598 requests for sources with ordered ids, at a limit of 596, and failed 16 of 40 runs. At 62fbb870 it counted 596 or 597.
- **Cause:** The count included speculative requests that start at the instant at which their page ends. Whether the cancellation or the request comes first is a race.
- **Fix:** The test omits the requests that are cancelled at the instant of their start, and the counts of ee9c3372 were recorded again by the same rule. The rows and the margin of 0.5% are unchanged.
  All 20 kinds then had equal counts with 1, 8 and 32 processors.
- **Open:** By that count, sources with ordered ids take 579 requests where ee9c3372 took 576, which is one above the margin. The speed work added three, where the second page of a scan asks for more rows than one reply holds.
  That comparison is the expected failure `TestScansOfOrderedIDsKeepTheRecordedCost`, which also fails on any other count.
