# Open: finding an undeclared quota delays a reader's first pages

- **Found by:** the scheduler's model; its tests had left the case out.
- **Symptom:** When counts start on a source with an undeclared quota of 2 requests a second and `Retry-After: 3`, the median page of a reader on another node takes 3.3 s for the first 10 s. No page fails.
- **Cause:** A quota is found only by exceeding it, and the reader's refused request must honour `Retry-After`.
- **Not fixed:** No change was tried. Until its first 429, a source with this quota answers exactly as one without any. So either no count ever exceeds the lowest possible quota, or some request is refused, and the source chooses whose. Sending that page earlier would ignore `Retry-After`. Declaring `limits` avoids it.
- **Test:** `TestFindingAQuotaWithALongRetryAfterDoesNotDelayThePagesOfAnotherNode`, marked as expected to fail.
