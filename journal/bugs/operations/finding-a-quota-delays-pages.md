# Open: finding an undeclared quota delays a reader's first pages

- **Found by:** the scheduler's model; its tests had left the case out.
- **Symptom:** When counts start on a source with an undeclared quota of 2 requests a second and `Retry-After: 3`, the median page of a reader on another node takes 3.3 s for the first 10 s. No page fails.
- **Cause:** A quota is found only by exceeding it, and the reader's refused request must honour `Retry-After`.
- **What cannot hold:** Take this source and one without a quota. Both answer alike while at most 2 requests a second arrive. A node that never
  exceeds that rate limits the counts of every source to it, and the same holds for each lower quota. A node that exceeds it does so at both
  sources. The first then chooses which request to refuse, and can choose the reader's each time. That page must wait 3 s or ignore
  `Retry-After`. Declaring `limits` avoids it.
- **Test:** `TestFindingAQuotaWithALongRetryAfterDoesNotDelayThePagesOfAnotherNode`, marked as expected to fail.
