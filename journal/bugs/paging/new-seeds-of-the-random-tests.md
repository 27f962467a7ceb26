# New seeds of the random tests refused healthy sources

- **Found by:** the random tests of the engine, with 8,000 new seeds and those that an independent test had listed.
- **How it showed:** Four healthy sources were refused on every attempt, and two cycles got `source_changed` instead of `cursor_loop`.
- **Cause:** In seeds 8811630 and 7740136, each page passed the same empty replies again, because its token dropped that progress. In 8810305, a restart had reset the count of
  consumed rows without a time, and a smaller key after them passed for a loop. In 8810151, the row after the anchor had the 16-bit hash of its predecessor.
- **Fix:** Every time order extends a scan whose token would not advance. A restarted run does not suspect that loop, a search that ends with its reply forgets the predecessor,
  and the last refusal of a position looks for a cycle.
- **Cost:** That refusal reads up to 32 further replies.
- **Test:** The known seeds of those tests.

## Seeds from 9,000,000

The 47 random tests of package `engine` then ran 890,223 seeds, on code that gained the fixes below meanwhile. 42 tests ran 20,000 each, and the time allowed these counts for the others:

| Test | Seeds |
| --- | --- |
| `TestPlannerOnOddTimes` | 13,620 |
| `TestNavigationSimulation` | 12,742 |
| `TestChangesInDeferredSources` | 9,323 |
| `TestRandomCycleBeyondTheHistoryRepeatsNoRow` | 7,832 |
| `TestChangesInSixtySeekableSourcesUnderALongQuery` | 6,706 |

25 seeds failed, and each is now a case. 21 pass since these fixes: [a dropped mark](full-token-drops-the-mark-of-an-anchor.md), [a short anchor](short-anchor-matches-another-row.md),
[a search that changes its rules](search-changes-its-rules-before-the-ties.md), [searches through a cycle](laps-of-a-cycle-imitate-insertions.md) and [a shift among ordered ids](shift-imitates-a-bytewise-order.md).
Four are expected failures: two moves in a long run of unordered ties, cancelling shifts, and a cycle with many empty replies.

Six mutations that earlier suites had passed each fail a test:

| Mutation | Test |
| --- | --- |
| A shared key keeps its first lower bound. | `TestFrontierKeepsEachRowOnceAcrossOutages`, seeds 124 and 167 |
| A frontier drops the continuation of a source without ranges. | `TestFrontierKeepsThePositionOfASourceWithoutRangesAtEveryPageSize` |
| A start at the frontier lacks `MayRescan`. | `TestUnreadRowsThatAFrontierMayRescanAreNotCounted` |
| A match keeps `rescanCount`. | `TestMatchAmongRescannedRowsEndsTheRescan` |
| A skipped withheld row is not noted. | `TestWithheldRowThatHasArrivedBehindRepeatsThePage` |
| A gateway does not guard the order. | `TestRelayedMatchBeforeTheSentRowsEndsTheStream` |
