# A large scan outgrew its token while its sources caught up

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** 100 of 600 sources failed on one page. About 57 pages later the bookmark was refused for good.
- **Cause:** Each page left one more source in the middle of a scan. The token did not say that no row at its key had been delivered, so it kept that continuation.
- **Fix:** The flag `MayRescan` says so, and the key then replaces the continuation.
- **Cost:** An export that resumes there can omit its number of unread rows.
- **Test:** `TestRecoveredScansCatchUpInAFullToken`.
