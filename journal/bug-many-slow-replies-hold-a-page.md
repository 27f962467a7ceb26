# A source of many slow replies held an incomplete page for minutes

- **Found by:** a review of the documented limits.
- **Symptom:** A scan under an undeclared quota took over five minutes for one page, also with `allow_incomplete`.
- **Cause:** Only single reads had a timeout.
- **Fix:** A page with `allow_incomplete` names a source with `timeout` once it has waited 20 times `source_timeout` for it in all. It does so only after a batch that has advanced the position, so the walk advances.
- **Cost:** Such a walk has more pages. A page without `allow_incomplete` still waits: a clock may not choose its rows, and a refusal would repeat on every retry. Its bound is the scan limit. The same holds for a run of empty replies, whose progress a token may be unable to store.
- **Test:** `TestIncompletePageNamesASourceOfManySlowRepliesAndTheWalkAdvances`. `TestPageWithoutAllowIncompleteIsAnsweredInTimeDespiteManySlowReplies` and `TestEndlessEmptyRepliesAreRefusedWithinAThousandPages` are marked as expected to fail.
