# The checkers accepted results that the guarantees forbid

- **Found by:** a review of the checkers against `docs/guides/guarantees.md`.
- **Symptom:** A history with a lost row, a false refusal or an exceeded limit could pass.
- **Cause:** Allowances were added for open bugs and for timing, and were wider than either needed.
- **Fix:** See the table.
- **Cost:** None in the product.
- **Test:** `TestCheckerDetectsEachCorruptionOfAHistory`, `TestCheckerDetectsExceededLimits`, `TestSourceWithAKeyKeepsItsPositionWithAnyIDs`,
  `TestMarkedRepeatWithoutAKeyNeedsAChangedRow`.

| check | it accepted | it requires |
| --- | --- | --- |
| `e2e/promises` | a loss or an unmarked repeat in unverified ties above one reply | no loss; such a repeat only above 10 replies or 1,000 rows |
| | the absence of any delivered tie of a changed run after a turn | each one whose time follows a row of the previous page, and all of them after the first page |
| | `source_changed` for an unordered source after any change | a deletion or edit in the walk, or a change during the request |
| | any page during or across a key rotation | the same rows, `row_offset` and `stop_reason` |
| | every `overloaded` | a fault of a node or a partition during the request |
| | half of each request's latency, and no canceled request | the whole latency, and canceled HTTP/1.1 requests outside faults |
| oracle | a lost position or a mark with shuffled or long ids, or for an unordered source in a time order | the rules of a source with a key |
| | any mark in an unordered source | a changed row |
| random changes in `e2e` | any named source | an outage of that source, or a lost position after a change |
| `compareNavigation` | any backward rows, if the walk has a `no_previous_reason` | the same backward rows on both routes, from a page that starts at the last row |

The stricter `e2e/promises` ran 74 times on a loaded machine: 54 with the default seed, of which 22 on 4 or 8 shared cores, and 20 with
new seeds and `-changes 600`. One run failed with [an exceeded limit](../operations/limit-exceeded-during-a-restart.md).
Two runs of two rounds, with nodes and gateways that were built with the race detector, reported no race.

## Allowances that remain

| allowance | reason |
| --- | --- |
| `timeout` until 3 s after a hang, and after an earlier timeout with `allow_incomplete` | `docs/guides/scheduling.md` states both short waits. |
| a burst of one second | The source sees arrival times on a busy machine. The largest burst was 0.23 s, and `TestLimitsAreDividedByFleetSize` checks 0.1 s in simulated time. |
| canceled HTTP/2 requests do not count | Counting them failed 8 of 12 runs. The source's handler noticed the reset up to about 2 ms after the next request. |
| an unmarked repeat in a very long run of unordered ties | It is open: `TestTieThatMovesAheadInAVeryLongRunIsMarked`. |
| a new row without a time lacks `late` behind a gateway | It is open: `TestRowWithoutATimeThatReplacesAllOthersOfANullsLastSourceIsLate`. |
| a mark in an unordered source after any change of its rows | The checkers do not know the position in the source. |
| the oracle accepts any interleave, `overloaded`, and any named source | A history records no faults. `workload check` compares the orders of walks, and `e2e/promises` checks the other two. |
