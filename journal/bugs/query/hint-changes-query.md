# Two hints changed the meaning of a query

- **Found by:** an independent test of the web page.
- **How it showed:** The hint for `date>2024-03-01` was `time:2024-03-01`, and that for `Dana Meyer` searched `person:"Dana Meyer" Meyer`.
- **Cause:** The first was a fixed text. The second replaced one word, whatever stood around it.
- **Fix:** The first keeps the operator and the value. The second replaces the whole name, and is left out in a list, a field, a negation or a proximity.
- **Test:** `TestHintKeepsTheComparisonOfAForeignField`, `web/test/unit/hints.test.js`
