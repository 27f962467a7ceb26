# A report for a list of names failed with the server's `timeout`

- **Found by:** an independent test of the limits.
- **How it showed:** 2,000 names over a folder of 30 messages gave `timeout` of a healthy server.
- **Cause:** Each operand of an OR scanned all its siblings for the same term, in every search, keys far too long to be sent were built whole, and that time counted as silence.
- **Fix:** The terms are collected once, and an OR ends at its first operand that accepts every message. The key that guesses the matches ends once it is too long to be sent.
- **Test:** `TestKeyOfANameListEndsAtTheFirstNameThatAcceptsEveryMessage`, `TestGuessKeyOfANameListEndsOnceItIsTooLong`.
