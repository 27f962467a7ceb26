# A source that was down stayed healthy while searches excluded it

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `fedsearch_source_up` stayed 1 while people searched for another custodian.
- **Cause:** Every read without an error counted as an answer and suppressed the probes, although a connector can answer such a filter without a request.
- **Fix:** Only a reply with a row counts.
- **Cost:** A source whose replies are all empty gets a probe every 15 s.
- **Test:** `TestSearchesThatExcludeTheSourceDoNotHideItsOutage`.
