# A low declared request rate hid a result cap

- **Found by:** an independent test of the REST guards.
- **How it showed:** At 0.2 requests a second, a capped list ended as unverified, with 100 of 150 rows.
- **Cause:** The timeout of a probe included its wait for admission.
- **Fix:** It starts when the request is admitted.
- **Cost:** The last page waits for its probes.
- **Test:** `TestProbeTimeoutExcludesTheWaitForAdmission`.
