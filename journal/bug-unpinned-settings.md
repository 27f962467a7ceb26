# A reload changed what a position meant

- **Found by:** an independent test of upgrades and reloads. A test of the operator's tools added constants and the IMAP account.
- **Symptom:** After a field was renamed, or a REST time, an alias target, a constant or an account changed, bookmarks lost up to all
  of their rows on complete pages.
- **Cause:** The plan compared only pushed fields, and each connector hashed a few settings of its own choice.
- **Fix:** Every field that the query reads must still exist. Package pinning classifies every setting, and the plan hashes those that
  its order and its fields depend on. Still open: a token before format 4 holds no such hash, and is the same for the old and the new
  settings, so it notices only a missing field.
- **Cost:** 3 bytes of a token for each source whose hash differs from the others. An interleave accepts 181 sources with cursors of
  1,000 bytes, one fewer.
- **Test:** `TestEverySettingIsPinnedOrHarmless`, `TestChangeVoidsOnlyThePositionsThatDependOnIt`,
  `TestReconfiguredSourceKeepsItsRowsOrIsRefused`. Expected to fail: `TestTokenBeforeFormat4IsRefusedAfterAChangeOfItsTime`.
