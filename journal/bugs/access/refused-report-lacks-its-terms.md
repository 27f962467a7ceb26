# The audit line of a refused term report had no terms

- **Found by:** an independent test of the operator's tools.
- **How it showed:** The line had only the scope, so the log did not show what the user had asked for.
- **Cause:** A refusal copied only the query of its request.
- **Fix:** It has the first terms that total at most 16 KiB, with hashes in place of ids.
- **Test:** `TestRefusedTermReportIsAuditedWithABoundedListOfItsTerms`
