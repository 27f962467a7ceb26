# The offset or zone of a time became a term

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `08:00 -5:00` was read as UTC and NOT "5:00".
- **Cause:** Only some spellings were read or refused.
- **Fix:** The others are refused. New searches use a third grammar, which their tokens name, so stored bookmarks keep their filters.
- **Cost:** A word that looks like a zone needs quotes after a clock time.
- **Test:** `TestDetachedPartOfATimeIsRefused`
