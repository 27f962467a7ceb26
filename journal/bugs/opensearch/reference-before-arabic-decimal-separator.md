# A word was missed if it ended with a numeric reference before U+066B

- **Found by:** an independent comparison of the pushed filter with the matcher, on a real server.
- **How it showed:** `fraud` missed `fra&#117;&#100;` followed by the Arabic decimal separator, with no sign.
- **Cause:** That character ends a word for the matcher. The analyzer takes it for a digit, and so keeps it and the semicolon in the term of the reference.
- **Fix:** The expressions for references that are joined with what follows accept a semicolon after the code. A walk that began before token format 7 keeps its query.
- **Cost:** It was not measured. The query has no further clause.
- **Test:** `TestWordInsideALongTermIsFound/ReferenceBeforeAnArabicDecimalSeparator`.
