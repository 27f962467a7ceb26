# `check`'s advice on `max_page_size` voided Jira bookmarks

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `source_reconfigured` for every bookmark.
- **Cause:** The size of fixed pages is part of the cursor format, which was compared also for a position that is a key.
- **Fix:** If only that size differs, a seekable source drops its cursors and adopts it.
- **Cost:** The page of such a bookmark is merged once instead of being read from its row list.
- **Test:** `TestSeekableSourceSurvivesChangesOfItsFixedPageSize`.
