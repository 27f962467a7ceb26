# A pasted identifier of the people file matched nothing

- **Found by:** an independent test of a whole matter.
- **How it showed:** `[a@x; b@x]`, `SMTP:a@x` or curly quotes gave 1 row instead of 13,501, with no sign.
- **Cause:** Any scalar of one line was one identifier.
- **Fix:** The reader splits lists, removes schemes, quotes and display names, and refuses an ambiguous value with its line.
- **Cost:** A file with a wildcard, or with an unquoted name in lower case that has a comma, must be corrected.
- **Test:** `TestPastedAddressesGiveTheIdentifiersOfACleanFile`, `TestAmbiguousIdentifierIsRefusedWithItsLine`
