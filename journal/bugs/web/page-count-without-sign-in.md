# Recount did not lead to the sign-in

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** After the session had expired, Recount and "Count again" failed each time.
- **Cause:** The problem of a count was not passed to the sign-in.
- **Fix:** A count that the user starts signs in again, as a page does.
- **Cost:** None.
- **Test:** web/test/servers/page.test.js: "Recount after the session has expired leads to the sign-in and back".
