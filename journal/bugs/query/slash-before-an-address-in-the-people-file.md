# A name and an address with a slash between them were one identifier

- **Found by:** an independent test of the late changes of queries.
- **How it showed:** By reading: `Dana Weiss / dana@north.example` in the people file matched no row, with no sign.
- **Cause:** The pattern of a Notes address accepted spaces beside its slashes.
- **Fix:** It does not, so the value is refused with its line.
- **Test:** `TestSlashBetweenANameAndAnAddressIsNoNotesAddress`.
