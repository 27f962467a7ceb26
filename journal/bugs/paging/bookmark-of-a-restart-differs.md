# The bookmark of a page with `restart_sources` differed from that page

- **Found by:** an independent test of the gateways.
- **How it showed:** Only the bookmark listed the restarted source in `unverified_sources`.
- **Cause:** A restart keeps the row count and clears the stream format, which passed for a guard that a full token had dropped. The page itself had checked the guards before the restart.
- **Fix:** A restarted source without a position needs no stream format, and its guards are checked again after the restart.
- **Test:** `TestBookmarkOfARestartListsTheUnverifiedSourcesOfItsPage`.
