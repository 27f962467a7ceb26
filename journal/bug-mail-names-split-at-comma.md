# Names without an address were split at their commas

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `participants:"Erin Weiss"` missed `Cc: Weiss, Erin; Lee, Bob`.
- **Cause:** `isCommaInName` required an SMTP address after the name.
- **Fix:** Without an address, the comma belongs to the name if the field has semicolons or the surname is one word.
- **Cost:** Two local addresses, as in `root, admin`, become one name with both words. So do two names before a semicolon, as in `Erin Weiss, Bob Lee;`, which `"Bob Weiss"` then matches.
- **Test:** The samples `names.eml` and `full_names.eml` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Same cause:** An independent test of this fix found it in a comma-separated list of Exchange addresses. Such an address ends its name. Sample: `exchange_names.eml`.
- **Open:** `Erin Weiss, Bob Lee;` has the form of the one name `García López, Ana María;`, so a split would lose that person instead. No code was tried. `TestFullNamesBeforeASemicolonAreSeparatePeople` is expected to fail.
