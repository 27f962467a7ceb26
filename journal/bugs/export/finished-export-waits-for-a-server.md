# Verifying a finished export waited for a server

- **Found by:** an independent test of exports.
- **How it showed:** With no node running, `export --originals` retried for over 10 s before it reported a complete export.
- **Cause:** It asks whether a source has gained originals, and that optional request had the usual retries.
- **Fix:** Only the refusal of a running node is retried.
- **Cost:** A run whose one request fails to connect adds no such originals. The next run does.
- **Test:** `TestFinishedExportIsVerifiedWithoutWaitingForAServer`
