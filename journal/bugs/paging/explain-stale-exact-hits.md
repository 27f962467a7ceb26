# `/v1/explain` called an old row count exact

- **Found by:** a review of the fixes of the web page.
- **How it showed:** With a token, a finished source had the hits that the walk had read, whatever it held by then.
- **Cause:** The count came from the token.
- **Fix:** The source is asked. If it cannot count, the walk's number is given as an estimate.
- **Cost:** One count request for each finished source.
- **Test:** `TestRowCountOfAFinishedSourceIsNoExactHitCount`
