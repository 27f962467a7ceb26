# The link to a REST detail was searched as its text

- **Found:** An independent test of the changes to the REST connector. Release 311a144 answers rightly.
- **Cause:** A listed member with the name of a field that a detail fills was always taken for a value.
- **Fix:** Such a member is omitted if it is only the address of a detail of its row.
- **Cost:** None.
- **Test:** `TestLinkToADetailIsNotItsText`.
