# A failed request beyond the end cancelled the one that had found rows

- **Found by:** a comparison of random REST APIs with 62fbb870, which lost these rows too.
- **How it showed:** An API that answers an offset beyond the end with status 500 lost the rows after a short run of hidden ones. The source was listed as unverified.
- **Cause:** The two requests after an empty reply ran in one group, so the failure of the distant one cancelled the longer one, or failed the page although that had rows.
- **Fix:** Both run to their end, and the rows of the longer one count whatever the other gives.
- **Test:** `TestFailedRequestBeyondTheEndHidesNoRowAfterHiddenOnes`.
