# A slow second pass refused every retry of a last page

- **Found by:** an independent test of the REST guards.
- **How it showed:** A pass of 300 replies took over 20 times `source_timeout`, the limit under `allow_incomplete`. dfc307c served the page.
- **Cause:** The pass watched a deadline, but the scheduler cancels a call without one.
- **Fix:** After the cancellation of a check that ran for 10 timeouts, a retry on that node omits it, and the list ends as unverified.
- **Cost:** The page still fails once.
- **Test:** `TestRetryOmitsOnlyASlowCheckThatWasCancelled`.
