# A run with `--restart-sources` hid a later change of the scope

- **Found by:** a reading of the code that records scopes.
- **How it showed:** A stream restarted a source, read it in a narrower scope and ended in the usual one. The manifest was complete.
- **Cause:** The command recorded the restart with every batch, which moved all scopes so far to `scopes_before_restart`.
- **Fix:** It records the restart once, before the scopes of the first batch, as the web page does.
- **Cost:** None.
- **Test:** `TestScopeThatChangesBackAfterARestartMakesTheExportIncomplete`
