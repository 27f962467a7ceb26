# `custodian:dana` before two plain lines is refused

- **Found by:** an independent test of the fixes of queries.
- **How it shows:** The lines `custodian:dana`, `kickback` and `bribe` are refused as a pasted list. Release 0.7.0 joined them with AND.
- **Cause:** A pasted column of custodians has the same form, so `mayBeSeparateTerms` cannot tell the two apart.
- **Fix:** Open, with no attempt yet beyond [the narrower refusal](one-term-per-line-refused.md). An explicit `AND` after the first line is accepted.
- **Test:** `TestCustodianBeforeTwoPlainLinesKeepsItsMeaning`, which is expected to fail.
