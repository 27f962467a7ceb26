# A full name certainly matched across two parties

- **Found by:** an independent test of the fixes of queries.
- **How it showed:** `"Dana Weiss"` certainly matched `Bob Weiss, Dana Lee` and `Lee, Dana; Weiss, Bob`, so its `NOT` lost those rows.
- **Cause:** A name is a phrase in either order, and a phrase ignores punctuation.
- **Fix:** In a field that names people, a name that matches is tested again on each party. If none has it, the match is only possible. No source is sent its negation.
  A second test found that `van Berg, Dana, Weiss, Bob` was paired wrongly, and that quotes, parentheses and an indented line separated no parties. Both give a possible match now.
- **Cost:** A negated name on a text field with exact pushdown is filtered by the node. `Garcia Weiss, Dana` is only a possible match of `"Dana Weiss"`.
- **Test:** `TestNameAcrossTwoPartiesIsNoCertainMatch`, `TestNegatedNameIsNotLeftToTheSource`
