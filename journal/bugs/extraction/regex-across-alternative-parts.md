# A regular expression matched across the alternative parts of a mail

- **Found by:** a review of the fix for phrases.
- **How it showed:** `regex("omega\s+alpha")` certainly matched the end of the plain part with the start of the HTML part. If the message was a long file, the source was refused with `overlong_page`.
- **Cause:** The expression read the value whole, but the passages of a shortened row came from the divided value, so none of them gave the same result.
- **Fix:** Every kind of term reads the divided value.
- **Test:** `TestExpressionAcrossABoundaryRefusesNoLongRow`, `TestNoTermMatchesAcrossABoundaryInAnyRowSize`
