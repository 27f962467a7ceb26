# A key rotation closed links with requests in flight

- **Found by:** the promise check, and independent tests of faults and of access.
- **Symptom:** Step 2 cut every download that went through an owner, and 8 requests were in flight for `max_concurrency: 4`.
- **Cause:** `SetCredentials` closed each link of the old key, which cancelled its requests while the source still worked on them.
- **Fix:** Such a link is retired: it refuses new requests, and the client closes it after those in flight. The promise check rotates the key in every run.
- **Cost:** A peer with a withdrawn key can finish the requests that it had already sent.
- **Test:** `TestDownloadSurvivesAKeyRotation`, and `e2e/promises`.
