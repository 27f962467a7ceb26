# A distant source with an undeclared quota refuses too many requests

- **Found by:** 6,000 seeds of the scheduler's random test. The two failing seeds were not in CI.
- **Symptom:** A quota of one request a second without `Retry-After`, behind a round trip above 0.5 s, refuses 50 of 89 and 53 of 92 requests
  of a scan. The bounds are 49 and 50. No read fails.
- **Cause:** Each request advanced the growth of the learned rate by its whole interval. From 0.6 requests a second, the rate passed the quota
  after three requests, and was refused twice before it fell. Spacing only the first request after a refusal, or growing only after a success, did not help.
- **Fix:** Once a quota is confirmed, one request advances the growth by at most a second. The scans get 45 of 85 and 42 of 82 refusals.
- **Cost:** None measured: they use 0.65 and 0.68 of the source's capacity, against 0.65 before.
- **Test:** `TestDistantSourceWithATightQuotaRefusesFewRequests`. All 6,000 seeds of `TestBulkWorkProgressesUnderRandomTightQuotas` pass.
