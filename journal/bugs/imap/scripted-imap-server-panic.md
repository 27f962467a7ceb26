# The scripted IMAP server of the tests sporadically panicked

- **Found by:** a CI run.
- **How it showed:** `index out of range` in `serveConnection`, once under the race detector.
- **Cause:** It took a line that a closed connection had cut for a command. Such a line gives the same panic; that the run had this cause is inferred.
- **Fix:** It reads only whole lines. The product is unchanged.
- **Cost:** None.
- **Test:** `TestScriptedServerIgnoresAnIncompleteCommand`
