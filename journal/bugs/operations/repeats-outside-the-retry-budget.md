# Cut replies through an owner were repeated outside the retry budget

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** 600 requests for 200 pages of a source that cut each reply.
- **Cause:** The client repeated an interrupted reply twice, and no budget counted that.
- **Fix:** The owner asks for a repeat only if its retry budget has a token.
- **Cost:** None.
- **Test:** `TestRepeatsOfInterruptedRepliesStayWithinTheRetryBudget`.
