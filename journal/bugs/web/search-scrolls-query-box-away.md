# A search scrolled the query box out of view

- **Found by:** an independent test of the web page.
- **How it showed:** At 360 by 640 pixels, the box was above the window after a search.
- **Cause:** The focus moved to the results, and the browser scrolled to them.
- **Fix:** That focus scrolls nothing.
- **Test:** `web/test/browser/controls.test.js`
