# `subject:4711,4712` was one phrase

- **Found by:** an independent test of queries and connectors.
- **How it showed:** It matched neither number. The code also dropped the items of such a list beyond 2,048.
- **Cause:** A comma between digits was split only for keywords.
- **Fix:** Texts get both readings too, and a list above the limit is refused. New searches use a third grammar, which their tokens name, so stored bookmarks keep their filters.
- **Cost:** `subject:3,5` also matches 3 and 5.
- **Test:** `TestCommaBetweenDigitsSeparatesAListOfTexts`, `TestListOfTooManyNumbersIsRefused`
