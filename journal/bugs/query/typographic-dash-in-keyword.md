# A dash from a word processor matched no keyword

- **Found by:** an independent test of queries and matching.
- **How it showed:** An address or `INV–2024–0042` with U+2011 or U+2013 found no row, and such a date was refused.
- **Cause:** Only apostrophes and spaces had a plain spelling.
- **Fix:** `Grammar7` adds the spelling with hyphens, and a pasted address may have these dashes.
- **Test:** `TestGrammar7ChangesOnlyNewQueries`, `TestPastedColumnIsAList`
