# A list of names on two lines counted as a passage

- **Found by:** an independent test of the fix for [passages](custodian-before-plain-lines-refused.md).
- **How it showed:** `from:Dana Weiss, Bob Lee, Carol King` was refused on one line. A longer list with a line break had only a notice, and no rows.
- **Cause:** A passage was recognized by its words to a line alone.
- **Fix:** It also needs a mean of over four words between commas.
- **Test:** `TestBrokenListIsRefusedAtItsFault`
