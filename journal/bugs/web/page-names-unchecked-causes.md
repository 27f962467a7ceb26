# Three texts named a cause or a state that the page had not checked

Found by an independent test of the web page. A late row was blamed on an outage, a surplus on a dropped source alone, and a stopped search still waited for the server.

- **Cause:** each text was written for one case.
- **Fix:** each names all possible causes, or the true state.
- **Test:** web/test/unit/statements.test.js.
