# A balancer could cut a slow page in the browser

Found by checking the web page for the faults of the command's export. A page of over two minutes sent no byte.

- **Cause:** the page did not ask for heartbeats.
- **Fix:** it asks for them, and reads a refusal that follows one. It costs nothing.
- **Test:** "a search asks for heartbeats…" in web/test/browser/outages.test.js.
