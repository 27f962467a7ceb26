# The pages left out a different row with a repeated id

This was a known issue. A click on the second of two such rows also opened the first.

- **Cause:** a row counted as a repeat by its id alone.
- **Fix:** as in an export, its fields must repeat too. The cost is that an edit which moves a row ahead is shown again, with a mark.
- **Test:** "a row that repeats an id with other fields…" in web/test/browser/ledger.test.js.
