# Different lists of peers made pages name a healthy source

- **Found by:** an independent test that gave each of five nodes a random subset of them as `peers`.
- **How it showed:** Pages failed with `rate_limited` for idle sources with a `max_concurrency` of 1 or 2.
- **Cause:** A node that others take for the owner asks an earlier candidate for each permit. While that one waited for votes, the request held the only slot, and the reads behind it timed out as if the source were busy.
- **Fix:** Such a timeout is `overloaded`, as it is when the node itself lacks votes.
- **Cost:** While nodes disagree about the owner, a true excess over `max_concurrency` can be reported as `overloaded` too.
- **Test:** `TestQueueThatWaitsForAnotherNodesPermitNamesNoSource`.
