# An overwritten object gave a row of two versions

- **Found by:** an independent test of files.
- **Symptom:** `kickback size<100` matched an object of which no version did.
- **Cause:** The size and the time came from the listing, and the text from a later download.
- **Fix:** If the header of a download contradicts the listing, the key is listed again.
- **Cost:** One listing for such an object.
- **Test:** `TestRowOfAnOverwrittenObjectDescribesOneVersion`.
