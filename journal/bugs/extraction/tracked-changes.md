# Tracked changes joined and split words

- **Found by:** an independent test of files, and one of connectors.
- **Symptom:** Deleted paragraphs ran together. `50000` was lost after its first digit was replaced.
- **Cause:** Deleted characters went to the notes without their separators and their context.
- **Fix:** Separators follow the deletion. A changed paragraph of DOCX or ODT is also searched as it read before its changes.
- **Cost:** Such a paragraph occurs twice in the text.
- **Test:** `TestSearchesADocumentBeforeAndAfterItsTrackedChanges`.
