# A source without `null_keys` behind a gateway stopped every large time order

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** The second page failed with "its entry no longer has null_keys", although nothing had changed.
- **Cause:** A source that its gateway scans has the class of one with ranges, and the plan did not say which of the two it was.
- **Fix:** The plan and the catalog record a scan. `restart_sources` plans a source again that has really lost the setting.
- **Cost:** The catalog needs a new revision for such sources. For an earlier revision the scan is derived from the methods of the profile, which fails for a keyset.
- **Test:** `TestSourceThatNeverHadNullKeysContinuesAtAFrontier`.
