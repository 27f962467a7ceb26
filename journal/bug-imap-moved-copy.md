# A moved copy of a mail was skipped or repeated in a time order

- **Found:** A review of the manual.
- **Cause:** Copies rank by folder and UID, so a move takes one across a cursor that rests among them.
- **Fix:** Such a cursor holds 27-bit digests of the delivered and of the remaining copies instead of a location. The set that is unchanged gives the
  other. If neither is, all copies come with `may_repeat`.
- **Cost:** That cursor is one byte shorter, and earlier releases refuse it with `source_reconfigured`. A stored cursor keeps its location, and so does a
  walk that began before token format 4.
- **Tests:** `TestMovedCopyComesOnce`, `TestEngineDeliversEachCopyOnceAfterAMove`, `TestRandomMovesAmongCopiesLoseNoneAndMarkEachRepeat`. The last
  found a collision in the first version, whose digests had 20 bits.
