# The source details had no hit counts after a drop

An independent test of the page's fixes dropped the only source with a field of the query. The details then said "unknown field".

- **Cause:** the page asked for the counts with the query and the remaining sources, which is not a valid search.
- **Fix:** it asks with the token, and ignores the inexact count of a finished source.
- **Test:** "the source details have hits after a drop…" in web/test/browser/counts.test.js.
