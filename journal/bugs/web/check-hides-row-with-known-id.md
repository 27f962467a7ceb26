# A check hid a second row with a known id, and a served row

- **Found by:** an independent test of operations.
- **How it showed:** The web page said "No new rows" when a source returned a second row with a shown id. Neither it nor the Go client's `CatchUp` delivered a withheld row once its source served it. `export --catch-up` added both.
- **Cause:** The page compared only ids, and both took the served row for an edit.
- **Fix:** A check holds a changed row to its end and pairs it with one unseen row of its id, as the Go ledger does. Both clients record that a row was withheld.
- **Cost:** A check keeps the content of up to 10,000 edited rows, and a reload resumes at the first. If a later one turns out to be a second row, its source is listed as unchecked. A ledger of 0.7.0 does not know which of its rows were withheld.
- **Test:** `web/test/unit/check.test.js`, `TestCatchUpYieldsAWithheldRowOnceItIsServed`
