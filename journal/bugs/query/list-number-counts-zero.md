# A list number made a term count 0 rows

- **Found by:** an independent test of a whole matter.
- **How it showed:** `1,term`, `1.1 term`, `a. term` and `(a) term` counted 0 with no sign.
- **Cause:** The report knew three forms of a number.
- **Fix:** It refuses the unambiguous forms and consecutive markers, and has a notice for a single start that may belong to the term.
- **Test:** `TestTermReportRefusesTheLayoutOfAList`, `TestTermReportRefusesConsecutiveListMarkersAndNotesASingleOne`
