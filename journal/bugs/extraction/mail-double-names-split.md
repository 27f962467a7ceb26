# A list of double names was split at its commas

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** `participants:"Garcia Lopez, Ana Maria"` missed `To: Garcia Lopez, Ana Maria; Perez Ruiz, Juan Carlos`.
- **Cause:** Only a surname of one word showed that a list had inverted names.
- **Fix:** One comma in each of several entries shows it too.
- **Cost:** Four people in two such entries are read as two.
- **Test:** `double_names.eml` in `TestFurtherReadingsHideNoMatch`.
