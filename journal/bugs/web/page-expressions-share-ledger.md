# Two different expressions shared one ledger

Found by an independent test of the page's fixes. The rows of `regex("\D")` were then reported as gone from `regex("\d")`.

- **Cause:** the key of a ledger had the whole query in lower case.
- **Fix:** an escaped character keeps its case.
- **Test:** "expressions that differ in the letter case of an escape…" in web/test/unit/check.test.js.
