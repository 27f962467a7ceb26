# Another order of a list made an export incomplete

- **Found by:** an independent reading of the scope fixes, and then shown by an independent test of the operator's tools.
- **How it showed:** A Graph source's mailboxes were reordered, or a gateway of `dfc307c` with unsorted `exclude_folders` was upgraded, during an export. The file had
  every row, and the manifest said that the scope had changed.
- **Cause:** Scopes were compared as text. A description has the list as the entry spells it, and later releases sort `exclude_folders`.
- **Fix:** The command and the web page sort these two lists before they compare. They also ignore the letter case and spacing of mailboxes, as the connector does.
- **Cost:** None. The scopes themselves are unchanged.
- **Test:** `TestScopeComparisonIgnoresOnlyTheAddressAndTheOrderOfLists`, and the same cases in `web/test/unit/export.test.js`.
- **Open:** `TestExportAcrossReorderedPartitionsOfAnyDescriptionIsComplete` is expected to fail. In an entry's own description, a client cannot tell where the list
  starts: `the red team,blue` and `the red blue,team` are one selection under `the red {team}` and two under `the {team}`. The node could sort the list, but then
  the upgrade itself would change the scope of every unsorted list, and make the running exports of those sources incomplete.
