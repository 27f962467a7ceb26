# Time cursors exceeded the first release's gateway entries

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** After the gateway was upgraded, searches of a REST source with time paging failed with `overlong_page`.
- **Cause:** A cursor among ties had grown from 16 to 24 bytes.
- **Fix:** The gateway asks the connector for a short form: the tie set of a short run, or else the anchor alone, as the first release
  stored it.
- **Cost:** With such an entry, a run of more than about 45 ties must keep its order, as in the first release.
- **Test:** `TestTimeCursorsFitAnEntryOfTheFirstRelease`.
