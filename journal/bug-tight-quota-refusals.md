# A distant source with an undeclared quota refuses too many requests

- **Found by:** 6,000 seeds of the scheduler's random test. The two failing seeds were not in CI.
- **Symptom:** A quota of one request a second without `Retry-After`, behind a round trip above 0.5 s, refuses 50 of 89 and 53 of 92 requests
  of a scan. The bounds are 49 and 50. No read fails.
- **Cause:** In part, the first request after a refusal is still spaced by the rate that was refused.
- **Tried:** Spacing it by the new rate. One seed then passed, the other had 49 refusals for a bound of 48, and the scans fell from 0.65 to
  0.55 and 0.57 of the source's capacity. That change was not kept, so the bug is open. Declaring `limits` avoids it.
- **Test:** `TestDistantSourceWithATightQuotaRefusesFewRequests`, expected to fail.
