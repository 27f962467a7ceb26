# A manifest was complete after a change of partitions that looked like an address

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With `description: cases on {team}; open and closed`, a partition was added during an export. The manifest was complete with 18,000 of 27,000 rows.
- **Cause:** The comparison of scopes removed every text of the form ` on X;`, and not only the server's address.
- **Fix:** The command and the web page remove only the last one. Each connector puts the address after the text that an entry supplies.
- **Cost:** None.
- **Test:** `TestScopeComparisonIgnoresOnlyTheAddressAndTheOrderOfLists`, and the same cases in `web/test/unit/export.test.js`.
