# One stopped replica refused a list of replicas

- **Found by:** an independent test of the fixes of the database connectors.
- **How it showed:** With two read-only hosts in `dsn`, the healthy first one was refused 10 s after the second had stopped. No release had the bug.
- **Cause:** [The check of the roles](demoted-first-host.md) took each host that did not answer for a possible primary.
- **Fix:** A process that has found all hosts read-only keeps reading the first while others do not answer. A process that starts during the outage cannot know their roles, and still refuses.
- **Cost:** A replica that is promoted while it is unreachable is noticed only when it answers again.
- **Test:** `TestListOfReplicasIsReadWhileALaterOneIsStopped`.
