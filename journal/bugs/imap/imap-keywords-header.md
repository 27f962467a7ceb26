# The Keywords header of an IMAP message was not searched

- **Found by:** an independent test of the fixes of extraction.
- **How it showed:** A word that was only in `Keywords` or `Comments` was not found, although it was in an `.eml` file.
- **Cause:** The connector did not fetch these fields.
- **Fix:** They are in `links`. The hash that orders ties without a Message-ID keeps its fields, so stored cursors keep their order.
- **Cost:** Two more field names in each FETCH.
- **Test:** `TestKeywordsHeaderIsSearched`
