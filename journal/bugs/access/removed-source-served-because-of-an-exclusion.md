# A removed source was still served if a grant excluded it

- **Found by:** a review of the manual's caveats.
- **How it showed:** The reload failed for the exclusion without a source, so the node kept the earlier sources and grants.
- **Cause:** The guard against mistyped exclusions refused the whole file.
- **Fix:** A reload applies the file. A group with such an exclusion keeps only the sources that it had before and that the file still grants, because a new source may be the excluded one under another name. The node logs an error and reports the reload as unsuccessful, since it would not start with that file.
- **Test:** `TestRemovedSourceIsNotServedBecauseAGrantStillExcludesIt`.
