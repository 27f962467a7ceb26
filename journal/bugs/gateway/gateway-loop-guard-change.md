# A change of `loop_guard` behind a gateway voided bookmarks

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** `source_reconfigured`, in both directions.
- **Cause:** The gateway tried only the present guard on a cursor.
- **Fix:** It tries the other one too.
- **Cost:** None.
- **Test:** `TestWalkContinuesAfterTheLoopGuardIsTurnedOff`, `TestReconfiguredSourceKeepsItsRowsOrIsRefused`.
