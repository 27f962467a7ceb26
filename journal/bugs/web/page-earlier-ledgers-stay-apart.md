# A ledger of 0.7.0 is found only under its spelling, and its rows can count twice

Found by a review of the change that normalized the key of a ledger. Both bugs are open, and neither hides a row.

- **Cause:** 0.7.0 derived the name and the salt of a ledger from a hash of the query as it was typed, and stored neither the query nor any id.
- **Why it is open:** no other spelling leads to that hash. Entries under two salts can be paired only through the row itself, so those of a row that has gone never can.
- **Test:** the expected failures in web/test/unit/stored-review.test.js.
