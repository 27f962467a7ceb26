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

## What cannot hold

Take a source whose `created` and `updated` are equal in the rows of the first page, and differ in later rows. Two fleets of 311a144 with one key map
`time` to one each, and issue the same token. Upgrade both, and change the first to `updated`. Token, configuration and source are then equal, and
nodes keep no history. The second bookmark must give its rows, so the first cannot be refused. Where the last consumed row has another time
after the change, the node sees the same as after an edit of that row, which must not end a walk.
