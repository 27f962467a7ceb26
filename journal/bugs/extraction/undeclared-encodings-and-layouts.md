# Undeclared encodings, split strings and wrapped cells were neither found nor listed

- **Found by:** a second set of inputs for [uncertain text](../../decisions/uncertain-text.md).
- **How it showed:** No term matched quoted base64, undeclared UTF-7, HZ or Punycode, a hex dump, `kick[i]back`, `"kick" + "back"`, or a phrase in a wrapped cell of a text table.
- **Cause:** None had a reading, and the raw screen had no bit left for a hazard.
- **Fix:** A run of base64 continues after the marks of a quotation. The others are alternatives, and the screen seeks those that change letters in passes of their own. A cell continues only if the next
  word would not have fitted, and an empty cell or a later rule shows that the line starts no record.
- **Cost:** In three alternating runs on a shared machine, the raw screen of a plain body of 4 kB took 5.2 to 6.6 µs instead of 4.2 to 4.8, and its extraction and search 47 to 49 µs instead of 39 to 47.
- **Still missed:** PDF cells, tables without rules, fields of other record formats, compressed files in a dump, and unreadable base64 below 4 KiB, which would list every signature.
- **Test:** `TestUndeclaredEncodingIsAPossibleMatch`, `TestSplitStringAndWrappedCellArePossibleMatches`, `TestOrdinaryTablesQuotesAndSumsHaveNoAlternatives`, `TestSearchesQuotedBase64`
