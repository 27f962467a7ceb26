# A source that had ended before its grant was revoked was listed twice

- **Found by:** an independent test of the change that keeps such a source.
- **How it showed:** After `export --drop-sources tickets`, the manifest listed `tickets` as searched with all its rows. It was incomplete all the same,
  with `sources left out as no_access: source count 1`.
- **Cause:** The export does not bind such a source, and the summary took every unbound source for one outside the walk.
- **Fix:** The summary compares the names of the walk's sources.
- **Cost:** None.
- **Test:** `TestExportKeepsASourceThatEndedBeforeItsGrantWasRevoked`
