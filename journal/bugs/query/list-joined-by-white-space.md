# White space in a pasted list meant AND

- **Found by:** an independent test of the web page.
- **How it showed:** One space in a list of addresses, or a column in `custodian:( )`, gave 0 rows. A column after a minus gave the rows to exclude.
- **Cause:** Only addresses on consecutive lines were a list, and the minus hid the first of them.
- **Fix:** A minus applies to the whole list, and a column of names in the parentheses of a field is a list. The parser notes or refuses any other run of terms that may be one.
- **Cost:** Seven lines or four addresses that are all required need `AND`.
- **Test:** `TestPastedColumnIsAList`, `TestBrokenListIsRefusedAtItsFault`, `TestTermsThatMayBeMisreadHaveANoteOnEveryPage`
