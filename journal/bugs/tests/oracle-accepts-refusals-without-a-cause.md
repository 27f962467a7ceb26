# The oracle accepted refusals without a cause

- **Found by:** a review of the test suite.
- **Symptom:** After a fault had ended, a test's walk retried any refusal, also `overloaded` or one that named a healthy source.
- **Cause:** The oracle knows neither the injected faults nor the load.
- **Fix:** The walker of `e2e` knows both, and checks each reply. The history of live sources may name none but for a delay or a lost
  position, and may have one `overloaded` for ten resumed pages. In `e2e/promises`, a hang that has ended explains only a short timeout.
- **What remains:** `fedsearch workload` only counts such refusals, since saturation causes them too.
- **Test:** `walker.requireCause`, `TestNoPromiseBreaksOnSixtyLiveSourcesWhileNodesFail`, `TestEndedHangExplainsOnlyAShortTimeout`.
