# A complete manifest stated a scope that was never searched

- **Found by:** an independent test of exports.
- **Symptom:** A bucket's `prefix` was widened, or a folder left `exclude_folders`, while an export rested. The manifest had the wider scope and `complete: true`, without those rows.
- **Cause:** The summary describes the configuration of the last batch.
- **Fix:** The command records each source's scope at the start of every run, and the web page at the start of its export. Another final scope makes the export incomplete, unless only the address differs. A change that leaves the text of the scope alone, such as one listed mailbox for another, is not seen (`TestScopeDistinguishesMailboxListsOfOneLength`, expected to fail). A digest of the list in the scope would show it, but would outdate every printed gateway entry with mailboxes; it was not tried.
- **Cost:** One request for each run. An export is incomplete even if the change affected no match.
- **Test:** `TestScopeThatChangesDuringAnExportMakesItIncomplete`, `web/test/unit/export.test.js`.
