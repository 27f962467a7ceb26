# Downloads took every slot of max_concurrency

- **Found by:** independent tests of faults and of access.
- **Symptom:** One export with originals, or one paused node with downloads, failed all other pages of the source.
- **Cause:** The scheduler released a download's slot when it was opened, while the connector held its own until the body was closed. An owner waited for a silent client without a timeout.
- **Fix:** Downloads are a class of their own, hold their slot and permit until they are closed, and never use the quarter for pages. An owner closes a download after 10 s without an answer to its pings.
- **Cost:** At most three quarters of `max_concurrency` download at once. A node that is paused for 10 s loses its downloads.
- **Test:** `TestDownloadsHoldTheirSlotsAndLeaveAQuarterForOtherReads`, `TestDownloadsLeaveASlotForPagesAcrossAReload`, `TestOwnerClosesTheDownloadOfASilentNode`.
