# The catch-up of an earlier export was refused for its query

- **Found by:** a review of the fix for pasted lists.
- **How it showed:** `export --catch-up` of an export for `to:(a@x b@x c@x d@x)` failed with `invalid_query`, and any other query was refused as another search.
- **Cause:** A catch-up starts a new search, and such terms are now refused as a pasted list.
- **Fix:** The export command sends the query with `AND` at those positions. The Go client and the web page do so where the problem has `lacks_operator`.
- **Cost:** Those two send one refused request for each missing `AND`.
- **Test:** `TestCatchUpRestatesAQueryThatANewSearchMayNotHave`, `TestRestatedQueryKeepsTheMeaningOfGrammar6`, `TestCatchUpOfAStoredLedgerRestatesAQueryThatIsRefusedAsAList`, `web/test/unit/check.test.js`
