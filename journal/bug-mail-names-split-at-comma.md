# Names without an address were split at their commas

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `participants:"Erin Weiss"` missed `Cc: Weiss, Erin; Lee, Bob`.
- **Cause:** `isCommaInName` required an SMTP address after the name.
- **Fix:** Without an address, the comma belongs to the name if the field has semicolons or the surname is one word.
- **Cost:** Two local addresses, as in `root, admin`, become one name with both words.
- **Test:** The samples `names.eml` and `full_names.eml` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
