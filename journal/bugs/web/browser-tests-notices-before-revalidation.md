# A browser test read the notices before the page had loaded

Found by runs of the browser suite with random delays. "row numbers that exceed the count after retention are explained" also saw "Reading this page again".

- **Cause:** it waited for the rows and the total, and both can appear while the page still reads its cached rows again.
- **Fix:** `listNoticeTitles` waits until the page has loaded, for every test. So does the sign-in test on real servers. The assertions are unchanged.
- **Test:** that test, in web/test/browser/live-scenarios.js.
