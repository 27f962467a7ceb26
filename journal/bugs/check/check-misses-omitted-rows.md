# `check` passed sources that omit rows

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** It exited 0 for ranges that left out 12 rows of a source with `ordered_by`, and for a filter that lost 300 of 600
  matches.
- **Cause:** It compared counts only in `oldest`, and looked for omitted matches only in a stream of at most 50 rows.
- **Fix:** It compares the counts of `ordered_by` too, and looks for the sampled matches of a predicate, of its negation and of the
  last element of a list. It also tests the end of a range.
- **Cost:** About 3 more requests for each pushed field.
- **Test:** `TestCountsOfAnOrderedSourceAreCompared`, `TestFilterThatOmitsSampledMatchesIsAFault`, `TestRangeThatEndsTooEarlyIsAFault`.
