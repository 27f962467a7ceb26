# NOT and a field ended at a parenthesis inside a term

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `-401(k)` returned only the rows with `k` and without `401`. `label:401(k)` missed that keyword.
- **Cause:** A parenthesis starts a group, even directly after a word.
- **Fix:** A new query of these forms is refused. The query of a token keeps its meaning.
- **Cost:** `-a(b OR c)`, `NOT(a)(b)` and `label:a(b OR c)` require a space.
- **Test:** `TestNegationOfAPartOfATermIsRefused`, `TestKeywordThatEndsAtAParenthesisIsRefused`.
