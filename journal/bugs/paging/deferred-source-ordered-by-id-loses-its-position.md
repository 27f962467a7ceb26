# A source that is ordered by id lost its position among deferred ones

- **Found by:** the generator of `TestChangesInDeferredSources`, in 6 of its first 1,000 seeds.
- **How it showed:** `source_changed`, "the source has no key to find the position by", for a changed source with `ordered_by: id`.
- **Cause:** A token stored the last id only together with a cursor, so a source without a slot had none.
- **Fix:** The token stores those ids without cursors if they all fit, in an encoding that format 4 already has. If they do not, and the last
  consumed rows are gone, the source is read again from its start. The same holds for a keyset without its cursor.
- **Cost:** Longer tokens in such walks. After a second start, all remaining rows of the source have `may_repeat`.
- **Tests:** `TestChangesInDeferredSources`, `TestDeferredSourceWithoutItsIDIsReadAgain`.
