# A repeated export command with `--restart-sources` repeated rows

- **Found by:** an independent test of the operator's tools.
- **How it showed:** An export began with `--restart-sources A` and stopped at an outage. The same command then wrote the rows of A again, marked `may_repeat`.
- **Cause:** The first run had nothing to restart and did not record the flag, so the resume took it for a new one.
- **Fix:** The checkpoint has `initial_restart_sources`. A resume restarts those only after a lost position, another scope or a drop.
- **Cost:** One optional member in the checkpoint, which earlier releases ignore.
- **Test:** `TestRestartSourcesOfTheFirstRunAppliesOnlyAfterAChange`.
