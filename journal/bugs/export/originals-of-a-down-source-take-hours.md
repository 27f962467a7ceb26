# `--originals --allow-incomplete` took hours while a source was down

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Each original took 0.8 s to fail, which is 22 hours for 100,000.
- **Cause:** Each download used all its retries.
- **Fix:** After 16 consecutive downloads of a source have failed so, its others get one attempt each until one succeeds. No row is skipped, so a run of broken records cannot hide the others from every rerun.
- **Cost:** An original that a retry would have saved at the end of an outage needs a rerun. A silent source still costs a timeout for each attempt.
- **Test:** `TestOriginalsOfASourceThatIsDownGetOneAttemptEach`, `TestOutageSuppressesOnlyItsOwnRetriesUntilASuccess`.
