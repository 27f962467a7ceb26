# A download on a former owner kept the only slot

- **Found by:** an independent test of a fleet under faults, in which 2 of about 110 pages named a healthy bucket with `rate_limited`.
- **How it showed:** A download began on a successor, and the owner returned. Its pages ran beside the download, or timed out behind it.
- **Cause:** Only a page that waited on the download's own node suspended it. Pages wait at the owner, while the download holds the votes or the owner's permit.
- **Fix:** The owner asks the holder of the permit to suspend its download. A request for the holder's vote does the same.
- **Cost:** The holder pings the owner during such a download.
- **Test:** `TestDownloadOnAFormerOwnerGivesTheOnlySlotToPages`.
