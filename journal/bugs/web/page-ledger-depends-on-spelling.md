# The ledger started empty after a harmless change of the query

Found by an independent test of the web page. Letter case, a second space, `AND` or a new address of a person was enough.

- **Cause:** the key was the text of the query.
- **Fix:** the key is a normalized text. The ledger file has version 2, and earlier ledgers are adopted. A file still does not name its query, since it must not reveal it.
- **Test:** "a harmless change of a query…" in web/test/unit/check.test.js, and web/test/unit/stored-review.test.js.
