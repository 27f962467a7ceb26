# A ranked REST list was refused as capped

- **Found by:** an independent test of the REST guards.
- **How it showed:** With offset paging and an API that ignores the order for a text search, every retry of the last page failed. dfc307c served it.
- **Cause:** The check compared the times of replies that were not sorted by time.
- **Fix:** The row that starts `newest` proves no cap if the first reply of `oldest` has it.
- **Cost:** One request before such a refusal.
- **Test:** `TestRankingThatOverridesTheOrderIsNoResultCap`.
