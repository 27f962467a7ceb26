# A keyset walk of the first release repeated rows

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** After a gateway's entries were replaced, a bookmark over 60 PostgreSQL sources repeated 351 rows with `may_repeat`.
- **Cause:** The stream was read as a keyset, which does not update the history of fingerprints. The token kept the old history, and a
  replay without a cursor rejected the anchor by it.
- **Fix:** A keyset stream starts without detectors.
- **Cost:** None.
- **Test:** `TestFullTokensOfAnEarlierReleaseKeepTheirRows`.
