# A full frontier started an ended source without `null_keys` again

- **Found by:** an independent test of time orders over 450 to 700 such sources behind a gateway.
- **How it showed:** Rows without a time came twice, the second time without `may_repeat`. Near the end of the order, unchanged sources were refused with `source_changed`.
  Other rows without a time were marked and came early, depending on the page size.
- **Cause:** The coarsest encodings of the bounds omit which sources have ended. That only costs a request if a key resumes the source, but a scan from the frontier finds its last rows without a time again.
  Also, [the mark of the rows before a start](scanned-sources-overflow-a-frontier.md) extended to those after a row with the start's time.
- **Fix:** The 3 bits of a scanned source say that it has ended. The mark ends at the first row with a time.
- **Cost:** None, since the plan reserves those bits.
- **Test:** `TestFullFrontierKeepsTheEndOfEveryScannedSource`, `TestTimeOrderOverManyScannedSourcesHasEveryRow`.

The same test lost 1 to 3 rows without a time from a search that 62fbb870 had begun over 620 such sources, with no sign. That release stored only a key for a source that had delivered no row,
and a deletion moved the lost row before that key. Opening the token now gives such a key the mark of the rows before a start (`TestFrontierOfFormat6WithScannedSourcesOpens`).
