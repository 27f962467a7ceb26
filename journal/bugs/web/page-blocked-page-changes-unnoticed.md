# A changed page had no notice while only unavailable sources remained

Found by the seeded browser test. A bookmark showed 28 rows under the numbers of 45 others, without "This page has changed".

- **Cause:** the comparison with the bookmark's digest waited for the missing rows.
- **Fix:** a page that can get no more rows is compared at once. It costs nothing.
- **Test:** seed 43 of web/test/browser/random-steps.test.js.
