# A click on a month dropped healthy sources

Found by an independent test of the web page. After "Continue without it", a month left out 30 sources under "60 sources searched" and "End of results".

- **Cause:** with a query, `allow_incomplete` also drops the sources that cannot start at a date. The page took their code for an outage, which the end of a walk clears.
- **Fix:** a query carries `allow_incomplete` only after the server has accepted it and a source has failed, at the cost of one refused request. `unsupported_order` counts as a drop.
- **Test:** "a month asks about the sources that cannot start at a date…" in web/test/browser/paging.test.js.
