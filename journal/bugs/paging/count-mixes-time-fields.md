# A count mixed the months of two time fields

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** The alias `time` changed under a checkpoint. The result had 499 rows in January and 2,501 in June, where either configuration gives 3,000 in one month.
- **Cause:** A token pins only the fields of its query and order, and a count also reads `time`.
- **Fix:** The checkpoint ends with a hash of those settings, which earlier releases ignore. A count starts again if it differs.
- **Cost:** 2 bytes in a checkpoint. A checkpoint of an earlier release has no hash.
- **Test:** `TestCountStartsAgainAfterItsTimeFieldChanges`
