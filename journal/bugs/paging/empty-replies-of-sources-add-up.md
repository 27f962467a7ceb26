# The empty replies of different sources added up to a refusal

- **Found by:** an independent test of recorded histories. 62fbb870 has it too.
- **How it showed:** 60 healthy sources each sent 250 empty replies before their first match, at a limit of 10,000. A time order gave 625 empty pages, and then `cursor_loop` for good.
- **Cause:** The token has one sum of empty replies, which only a consumed row reset. A time order consumes none until every source has a head, and no order does when a source ends without a row.
- **Fix:** The sum is also reset when the last source that it may belong to sends a new row or ends. Each source does either once for each consumed row, so every walk still ends or is refused.
- **Test:** `TestEmptyRepliesOfDifferentSourcesDoNotAddUp`.
