# A list with commas inside braces kept only its first value

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `variables: {mailbox: alice@example.com, bob@example.com}` searched one mailbox, and the export was complete. So did `query: {status: open,closed}`.
- **Cause:** YAML reads each further value as a key without a value, and the maps of a REST entry accepted those.
- **Fix:** Every mapping in braces refuses a key without a colon, also in a request body and if the key has one inside its quotes, and says to quote the value. Joining the parts again was rejected, because `{a: 1, flag}` can also mean an empty parameter. Such a file now needs the colon.
- **Test:** `TestCommaInsideBracesDropsNoValue`.
