# Text in or before brackets changed a search for addresses

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** A column with the heading `Email (work)` or the last line `(blank)` matched nothing. `"wire transfer" [dana@x.example]` dropped the phrase.
- **Cause:** The checks of a list's neighbors stopped at a parenthesis, and any words before a square bracket counted as a name.
- **Fix:** All three are refused.
- **Cost:** A single name before an unrelated address in square brackets needs a field name.
- **Test:** `TestBracketedTextBesideAListIsRefused`
