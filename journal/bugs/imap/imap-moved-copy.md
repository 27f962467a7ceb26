# A moved copy of a mail was skipped or repeated in a time order

- **Found:** A review of the manual.
- **Cause:** Copies rank by folder and UID, so a move takes one across a cursor that rests among them.
- **Fix:** Such a cursor holds a 30-bit digest of the delivered copies instead of a UID. If no subset of the copies has it, all come with `may_repeat`.
- **Cost:** Deleting a delivered copy repeats the other delivered ones, marked. Earlier releases refuse a cursor between two copies in one folder with
  `source_reconfigured`. A stored cursor keeps its location, and so does a walk that began before token format 4.
- **Tests:** `TestMovedCopyComesOnce`, `TestEngineDeliversEachCopyOnceAfterAMove`, `TestMovedDeliveredCopyRepeatsWithAMark`, `TestRandomMovesAmongCopiesLoseNoneAndMarkEachRepeat`.

Earlier releases refused every such cursor of the first version, which an independent test of rolling upgrades found. Between two folders they read it as a location
(`TestCursorAmongCopiesInDifferentFoldersIsALocationBetweenThem`).
