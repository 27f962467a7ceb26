# With a catalog, a new `max_page_size` hid every other change

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** After one edit of the page size and the `url`, 165 of 798 rows were missing and 152 were foreign.
- **Cause:** To record the size, the token pointed the source at the latest revision. It so took the new scope, fields and window too, and skipped their checks.
- **Fix:** The token keeps the earlier profile, and takes only the cursor format from the later revision.
- **Cost:** A plan with a catalog can end in one further integer for each of its distinct values.
- **Test:** `TestNewPageSizeInACatalogReplacesNoOtherSetting`.
