# A suspended download was cut if the source refused its range

- **Found by:** an independent test of downloads that give up a node's only slot.
- **Symptom:** A page cut the download of an unchanged original from a source that announces ranges and ignores them. Replicas with different ETags take the same path.
- **Cause:** Any reply but the expected range counted as a replaced original.
- **Fix:** The download reads the original from its start, and goes on if the length and the SHA-256 of the bytes already sent are the same.
- **Cost:** Each resumable download is hashed. After a restart it keeps the slot, as one from a source without ranges does.
- **Test:** `TestDownloadWhoseRangeIsRefusedContinuesOnlyAfterTheSameBytes`.
