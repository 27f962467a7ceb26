# The total belonged to other sources after a click on a month

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** After a source or a grant was added, a click on a month showed "3 sources searched" and the total of two.
- **Cause:** Going to a date selects the sources anew, but kept the count.
- **Fix:** The count is kept only if it covers the sources that the explanation of the new walk lists as searched.
- **Cost:** None.
- **Test:** web/test/browser/consistency.test.js: "going to a date counts again if the search has gained a source".
