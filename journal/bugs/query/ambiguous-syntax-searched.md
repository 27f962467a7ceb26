# Foreign and full-width syntax was searched as words

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `subject:-wire` gave exactly the rows with `wire`.
- **Cause:** The refusals did not cover these forms.
- **Fix:** They are refused with what to write. New searches use a third grammar, which their tokens name, so stored bookmarks keep their filters.
- **Cost:** Such text needs quotes.
- **Test:** `TestFurtherForeignSyntaxIsRefused`
