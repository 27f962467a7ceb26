# The further reads of a join exceeded a quota or the lifetime of a cursor

- **Found by:** a tester of the fix in [journal/bugs/paging/opposite-shifts-between-short-replies.md](../paging/opposite-shifts-between-short-replies.md), who compared real nodes with `7bad3e9`.
- **How it showed:** An unchanged offset source with short replies allowed 8 requests between two long pauses. Each attempt at the third page failed with
  `rate_limited`. Sources whose cursors expire after 6 requests or 3 uses failed with `cursor_expired`, or behind a gateway with `cursor_loop`. `7bad3e9` read them all.
- **Cause:** That fix added up to 8 requests to one step, which keeps no progress if a request fails. Each attempt therefore failed at the same join.
- **Fix:** If the source answers one of those requests with a rate limit or an expired cursor, `confirmCut` keeps the result of the second reads.
- **Cost:** Three opposite shifts can hide a row at such a join, as in `7bad3e9`. The page lists the source as unverified. The further reads still use up
  a quota, so a page that continues after the join can need a smaller `page_size`.
- **Test:** `TestRefusalOfTheFurtherReadsOfAJoinFailsNoPage`.
