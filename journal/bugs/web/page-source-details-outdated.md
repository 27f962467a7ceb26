# The source details had old hits as exact, and a failing source as searched

Found by an independent test of the web page. After Recount a source showed "6 (exact)" and had 15. A source that could not be counted was "Active".

- **Cause:** the hits were requested with the token, which answers for a finished source with the rows that the walk has read. Failures came only from pages.
- **Fix:** the hits are requested with the query, at the cost of one request to each finished source. A number from the search's count has its time. A failed count lists its source as failed until that answers.
- **Test:** "the hits of a source that the walk has finished…" and "a source whose count has failed…" in web/test/browser/counts.test.js.
