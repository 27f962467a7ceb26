# The catch-up of an earlier export was refused for its query

- **Found by:** a review of the fix for pasted lists.
- **How it showed:** `export --catch-up` of an export for `to:(a@x b@x c@x d@x)` failed with `invalid_query`, and any other query was refused as another search.
- **Cause:** A catch-up starts a new search, and such terms are now refused as a pasted list.
- **Fix:** The export command sends the query with `AND` at those positions.
- **Cost:** A ledger of the web page or the Go client still gets the refusal, which says where to write `AND`.
- **Test:** `TestCatchUpRestatesAQueryThatANewSearchMayNotHave`, `TestRestatedQueryKeepsTheMeaningOfGrammar6`
