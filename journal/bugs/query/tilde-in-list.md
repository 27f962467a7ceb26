# `~` was ignored inside a list and before a digit

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `path:~jose,~muller` missed `Müller`.
- **Cause:** It was accepted only before a term that starts with a letter.
- **Fix:** It is accepted before each value, and before any word with a letter. New searches use a third grammar, which their tokens name, so stored bookmarks keep their filters.
- **Cost:** None.
- **Test:** `TestTildeAppliesToEveryValue`
