# `--list-copies` downloaded the missing originals of a finished export

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** With the source still down, the command failed and wrote no list.
- **Cause:** Each rewrite of the item list tried the missing originals again.
- **Fix:** It does so only with `--originals`.
- **Cost:** None.
- **Test:** `TestListOfCopiesDownloadsNoMissingOriginal`
