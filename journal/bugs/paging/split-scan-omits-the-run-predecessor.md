# A split scan lost a tie without a time that moved before its run

- **Found by:** an independent run of new seeds.
- **How it showed:** A source reordered its ties, and an unread one without a time moved before the consumed ones. It never came.
- **Cause:** The run started a range of a split scan. The reader of that range did not know the row before the run, so the position did not record it.
- **Fix:** The stream adds that row when it joins the ranges.
- **Cost:** 24 bits in such a position, as without a split.
- **Test:** Seed 312000889 of `TestRandomUnreadableTimesAmongReorderedTiesLoseNoRow`.
