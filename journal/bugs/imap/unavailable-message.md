# One unavailable message blocked its source

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** A server that always answers `NO [UNAVAILABLE]` for one body gave `rate_limited` for ever.
- **Cause:** The code counted as throttling, except with one wording of one provider.
- **Fix:** `UNAVAILABLE` and `INUSE` at a FETCH take the path of any refused message, which is withheld if others can be read. If none can, the failure is still `rate_limited`.
- **Cost:** A server that throttles with only that code gets a few more commands, on new connections, before the page is refused.
- **Test:** `TestMessageThatIsUnavailableIsWithheld`, `TestServerWhoseMessagesAreAllUnavailableIsRateLimited`.
