# A reload accepted a missing or forked catalog with no sign

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The node logged `reloaded`, and the bookmarks of large searches then got `invalid_token` or `token_too_new`.
- **Cause:** A reload compared the keys with the previous ones, and not the catalog.
- **Fix:** It logs an error with the reason unless the new file has the previous one's last revision. It still takes effect, because replacing a fork by the right file looks the same.
- **Cost:** None.
- **Test:** `TestReloadReportsACatalogThatDoesNotContinueTheLast`.
