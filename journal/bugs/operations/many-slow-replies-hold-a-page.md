# A source of many slow replies held a page for minutes

- **Found by:** a review of the documented limits.
- **Symptom:** A scan under an undeclared quota took over five minutes for one page, also with `allow_incomplete`.
- **Cause:** Only single reads had a timeout.
- **Fix:** A page with `allow_incomplete` names a source with `timeout` once it has waited 20 times `source_timeout` for it in all. It does so only after a batch that has advanced the position, so the walk advances. Any other page is refused, with that source named, after 100 times `source_timeout`.
- **Cost:** Such a walk has more pages. A clock may not choose the rows of a complete page, so its refusal repeats for as long as the source is that slow. The walk then advances with `allow_incomplete`, a smaller page, an export or a higher `source_timeout`.
- **Test:** `TestIncompletePageNamesASourceOfManySlowRepliesAndTheWalkAdvances`, `TestPageWithoutAllowIncompleteIsAnsweredInTimeDespiteManySlowReplies`.
