# A test of exports failed sporadically

- **Found by:** repeated runs of the tests under load.
- **How it showed:** `TestOriginalsOfASourceThatIsDownGetOneAttemptEach` counted 32 retries, where 31 is the bound.
- **Cause:** Its one successful download could end the outage while others were in flight, and these rightly retried.
- **Fix:** That download starts after the others. The bounds and the product are unchanged.
- **Cost:** None.
- **Test:** `TestOriginalsOfASourceThatIsDownGetOneAttemptEach`
