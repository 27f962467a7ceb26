# An unordered source that lost its last consumed rows blocked the walk

- **Found by:** the engine's fuzzers and the live workload.
- **How it showed:** Every retry failed with `source_changed`, until the client sent `restart_sources`.
- **Cause:** Without the anchor and the rows before it, no row is known to be consumed, and the reader gave up.
- **Fix:** After a whole replay in which no cursor leads back, the reader starts again at the first row and marks every row. A source that keeps losing its position
  could make a walk endless, so the refusal remains once the rows given up exceed eight times those that the replay has read, plus 1,000.
- **Cost:** The consumed rows come again with `may_repeat`, without the client having asked for that.
- **Test:** `TestUnorderedSourceKeepsItsPositionAfterLosingItsLastRows`, `TestLostPositionOfAnUnorderedSourceIsRestarted`, `TestSourceThatKeepsLosingItsPositionIsRefused`.
