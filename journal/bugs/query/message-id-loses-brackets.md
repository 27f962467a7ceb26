# A Message-ID lost its angle brackets

- **Found by:** an independent test of queries and matching.
- **How it showed:** `thread:<ID>` found no row of a table that stores the brackets.
- **Cause:** The value was rewritten as a pasted address.
- **Fix:** After a field that names no people, the rewritten value is quoted with its brackets, and so matches both forms.
- **Cost:** A source that takes no `OR` is scanned for such a value, as it was for the quoted form.
- **Test:** `TestMessageIDKeepsItsAngleBrackets`
