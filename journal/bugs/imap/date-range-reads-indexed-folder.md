# A date range read every header of an indexed folder

- **Found by:** an independent test of the fix for [wrapped years](wrapped-year-is-lost.md).
- **How it showed:** In a Dovecot folder with 60,000 messages and a full-text index, the first page of a range of four days took 0.9 s instead of 0.1 s.
- **Cause:** The search for mail after 2105 ran although the range could not hold any.
- **Fix:** It runs only for a period without an end. There the cost remains: the first page of `newest` takes 0.8 s instead of 0.1 s in that folder, on a memory file system.
- **Tried for that page:** In an indexed folder with a mail of 2160, Dovecot 2.3 found it by none of `HEADER`, `NOT HEADER`, `FUZZY HEADER`, `INTHREAD REFS HEADER`, `MIMEPART HEADER`, `TEXT` and `SENTSINCE`.
  A wrapped date can be stored as any day, so no range narrows the candidates either. Reading every Date field is the only way not to miss that mail, and `time_source: arrival` avoids it.
- **Test:** `TestRangeWithAnEndReadsNoOtherHeaderOfAnIndexedFolder`.
