# The actions of notices searched for another query

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** "Search without it" and "Search only these" searched for unsubmitted text in the query box. Searching again from a bookmark
  searched for `*` if its explanation had failed.
- **Cause:** They took the search from the form.
- **Fix:** They take it from the walk, and request its explanation first if that is unknown.
- **Cost:** None.
- **Test:** web/test/browser/consistency.test.js: the tests of unsubmitted text and of a failed explanation.
