# A hyphen after a parenthesis or a quote was read as NOT

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `Rule 10(b)-5` and `(202)-555-0147` excluded the rows with that text.
- **Cause:** A term starts directly after a delimiter, so `parseUnary` saw a leading minus.
- **Fix:** A new query is refused, unless a quote or a field name follows the minus. Stored tokens keep their meaning.
- **Cost:** `(a OR b)-c` needs a space.
- **Test:** `TestHyphenAfterAClosingDelimiterIsRefused`.
