# A forbidden sort refused a REST walk that does not sort

- **Found by:** an independent test of the REST guards.
- **How it showed:** An API that answers a sort by time with 403 failed the last page in its own order. dfc307c served it.
- **Cause:** Only rate limits, timeouts and outages counted as failures of a probe.
- **Fix:** Any failure other than an invalid reply ends the list as unverified.
- **Cost:** A hidden cap of that list is not noticed.
- **Test:** `TestListEndsUnverifiedIfItsProbesAreForbidden`.
