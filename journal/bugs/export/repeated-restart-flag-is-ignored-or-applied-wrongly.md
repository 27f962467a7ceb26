# A repeated `--restart-sources` was ignored when needed, and applied when not

- **Found by:** an independent test of [the flag in a first run](restart-flag-of-a-first-run-repeats-rows.md).
- **How it showed:** After one restart, the flag had no effect on a source whose scope had changed again or that had been dropped. The exports ended incomplete, with 27,000 of
  36,000 and 11,001 of 18,000 rows. If the first run had the flag, another host name wrote 11,001 rows again, and a command that also had `--drop-sources` could not resume.
- **Cause:** There were two rules. A later restart was repeated only after a lost position, and that of a first run after any change of the scope's text or any drop.
- **Fix:** One rule serves both. It restarts after a lost position, a drop or a change that makes the manifest incomplete, unless the same command drops the source.
- **Cost:** None.
- **Test:** `TestRepeatedRestartSourcesAppliesOnlyIfRowsWouldBeMissing`.
