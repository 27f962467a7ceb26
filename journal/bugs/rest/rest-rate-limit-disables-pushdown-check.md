# One rate limit turned the test of a pushdown declaration off silently

- **Found by:** an independent test of the REST guards.
- **How it showed:** After one 429, a search that is otherwise refused gave a complete page with 41 of 61 rows.
- **Cause:** The retry omitted the sample without a sign. A failed confirmation also counted as a valid declaration.
- **Fix:** A page whose sample a rate limit prevents is unverified. A failed confirmation is a failed probe.
- **Cost:** A healthy source can be listed as unverified on a first page, for up to two minutes after a 429.
- **Test:** `TestPageWithoutASampleAfterARateLimitIsUnverified`, `TestFailedConfirmationDoesNotAcceptAFalsePushdown`.
