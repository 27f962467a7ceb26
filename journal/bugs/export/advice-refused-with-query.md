# An error advised `drop_sources` where it is refused

- **Found by:** an independent test of exports.
- **Symptom:** After a failed first page or count, the advised `drop_sources` got `invalid_request`.
- **Cause:** The advice assumed a token.
- **Fix:** It names `sources` for a query, and `drop_sources` for a token.
- **Cost:** None.
- **Test:** `TestSourceFailureAdvisesARemedyThatAQueryAccepts`.
