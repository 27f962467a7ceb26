# Ties repeated without a mark after their anchor was restored

- **Found by:** repeats of `TestRESTWalkAcrossChanges/13` with other draws of its changes.
- **How it showed:** Two ties came a second time without `may_repeat`, in 1 of about 1,750 walks.
- **Cause:** When a few ordered ties come again, their marks end at the last consumed one. If that row was absent, the walk went on past it. A second
  restart took it to be still ahead and kept it as the end of the marks, so its return ended them too early.
- **Fix:** A restart before that row has come again marks all ties of the run.
- **Cost:** More marks in a run that changes twice in that interval.
- **Test:** `TestTiesAfterARestoredAnchorKeepTheirMarks`.
