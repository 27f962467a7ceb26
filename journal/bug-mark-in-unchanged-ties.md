# Open: a row of unchanged ties had `may_repeat`

- **Found by:** `e2e/promises`, in 1 of 31 runs of 523e089 on a loaded machine. It did not show in 100 runs of c0f11f4.
- **How it showed:** An export in `oldest` marked a row of a REST source with hidden offsets, short replies and unordered ties. Other rows of the source had changed, but none with that row's time. No row was lost, and none repeated without the mark.
- **Cause:** Unknown. A shift between two replies of a replay could make an unchanged run look changed.
- **Tried:** Random exports and walks of such a source, with insertions and deletions before the position between its requests, marked no such row. They had no expiring cursors and no node faults.
- **Test:** None besides `e2e/promises`, which rejects the mark.
