# A complete manifest stated a scope that was never searched

- **Found by:** an independent test of exports.
- **Symptom:** A bucket's `prefix` was widened, or a folder left `exclude_folders`, while an export rested. The manifest had the wider scope and `complete: true`, without those rows.
- **Cause:** The summary describes the configuration of the last batch.
- **Fix:** The command records each source's scope at the start of every run, and the web page at the start of its export. Another final scope makes the export incomplete, unless only the address differs. The scope of an IMAP source holds a hash of its listed mailboxes, so replacing one changes it (`TestScopeDistinguishesMailboxListsOfOneLength`). That outdates printed gateway entries with such a list.
- **Cost:** One request for each run. An export is incomplete even if the change affected no match.
- **Test:** `TestScopeThatChangesDuringAnExportMakesItIncomplete`, `web/test/unit/export.test.js`.
