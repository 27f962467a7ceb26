# Names without an address were split at their commas

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `participants:"Erin Weiss"` missed `Cc: Weiss, Erin; Lee, Bob`.
- **Cause:** `isCommaInName` required an SMTP address after the name.
- **Fix:** Without an address, the comma belongs to the name if the field has semicolons or the surname is one word.
- **Cost:** Two local addresses, as in `root, admin`, become one name with both words.
- **Test:** The samples `names.eml` and `full_names.eml` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Same cause:** An independent test of this fix found it in a comma-separated list of Exchange addresses. Such an address ends its name. Sample: `exchange_names.eml`.
- **Regression:** A semicolon made one name of `Erin Weiss, Bob Lee;`, which `"Bob Weiss"` matched. Several words on both sides of a comma are two people, unless another
  entry of the list has the form `Lee, Bob`. Initials and particles such as `van` do not count. `García López, Ana María;` alone is therefore two names, as in dfc307c.
  Test: `TestFullNamesBeforeASemicolonAreSeparatePeople`.
