# The original of a withheld mail could never be saved

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** After the server was repaired, `--originals` said that the id belongs to another message.
- **Cause:** The empty header of the row was compared with the real one.
- **Fix:** A row without a header has no identity to compare.
- **Cost:** Such a row gets the message that has its id at the download.
- **Test:** `TestOriginalOfAWithheldMessageIsSavedOnceItIsAvailable`
