# `fedsearch check` passed wrong prefixes, comparisons and ORs

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `owner:ali*` gave 0 of 20 rows, and `amount>=500` 15 of 27, from sources that passed the check.
- **Cause:** It sent only equalities, words and their negations.
- **Fix:** It also sends a prefix or the four inequalities, and an OR of two values, for each pushed field.
- **Cost:** Up to five more filters for each such field.
- **Test:** `TestOperatorThatOmitsSampledMatchesIsAFault`.
