# An escaped return in JSON was read as an account

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** A mail with `{"note":"URGENT\rkickback paid"}` missed `kickback`.
- **Cause:** The pattern of an account applied inside JSON too, where an account has two backslashes.
- **Fix:** A line with `":` has no accounts. A test of that fix still missed `{"note" : "..."}` and Python's `{'note': '...'}`, so these count too.
- **Cost:** Prose with such a quotation before a colon has its accounts read as escapes too.
- **Test:** `return_in_json.eml`, `return_in_spaced_json.eml` and `return_in_dictionary.eml` in `TestFurtherReadingsHideNoMatch`;
  `TestFurtherReadingsLoseNoRowUnderNot/account_in_dictionary.eml`.
