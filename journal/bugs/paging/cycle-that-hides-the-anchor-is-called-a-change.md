# A cycle that hid the anchor was reported as a change

- **Found by:** an independent test of unordered sources, in one of 10,000 new seeds of a fuzzer of cycles.
- **How it showed:** A looping source was refused with `source_changed` instead of `cursor_loop`. No row was lost or repeated.
- **Cause:** The cursors of the replay led back before it reached the anchor, by more rows than its window holds. The anchor then counted as deleted.
- **Fix:** Before that refusal, the reader looks for a cycle in the next 32 replies of a source with opaque cursors. A longer cycle keeps the other code.
- **Cost:** Up to about 32 more replies before `source_changed`, if the replay has not reached the end of the source.
- **Test:** `TestRandomCycleBeyondTheHistoryRepeatsNoRow`, seed 310008207.
