# Sources at rest stayed refused

- **Found by:** an independent test of the reader of one source. The test of liveness found further cases in 2 of 20,000 seeds.
- **How it showed:** A bookmark failed on every attempt: after a deletion among large rows, after repeated expiries 300 replies deep, after a loop was repaired, and with a false result cap after a deletion.
- **Cause:** Each attempt repeated the one before it. It dropped the same matches again, had only 256 replies, continued a search that the loop had misled, or took a tie in the middle of a restarted run for the last row.
- **Fix:** If the same rows lead to a search twice, a position with a key gives up its ties and reads on with marks. A read that has dropped the matches at the position is repeated as it was. The last search of a page may be as long as a replay, a stored search that fails is made once more from the start, and a result cap before the end is confirmed from the first row.
- **Cost:** A page at the bound of its searches replays the source without `recovering` pages. An unordered source that fails after a stored search is read once more.
- **Test:** `TestKeyedSourceAtRestReachesItsEnd`, `TestDeepBookmarkContinuesAfterItsCursorsStopExpiring`, `TestRestartedLastRunOfTiesIsNoResultCap`, and the seeds 7720136, 6660093 and 7740529.
