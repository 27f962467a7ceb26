# A row of two ledgers counted twice

- **Found by:** a review of the adoption of ledgers of 0.7.0.
- **How it showed:** A row that such a ledger and a later one both had counted twice, as shown or as gone.
- **Cause:** The two have different salts, so their hashes cannot be compared.
- **Fix:** When a page or a check reads the row, the second entry stops counting, also in the store.
- **Still open:** Until then nothing relates the two hashes.
- **Test:** `web/test/unit/stored-review.test.js`
