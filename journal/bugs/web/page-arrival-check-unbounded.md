# The check for arrivals repeated itself, and could not be stopped

Found by an independent test of the fix for hidden arrivals, before its release. Each return to the last page read the whole search again.
For 2,990 rows of 20 kB, the last page, Previous and Next brought the download to 172 MiB and the audit log to 9,100 rows, against 59 MiB and 3,120 without the check.
A scan ran again in full each time, with no button to stop it.

- **Cause:** the check belonged to one response of the last page, and had no timeout.
- **Fix:** it belongs to the walk and the count, and keeps its token. It pauses after 20 s, like the count, and the user can continue and pause it.
- **Cost:** a review that reaches its last page still reads each row twice, and the audit log shows both reads. A reload or Recount starts another check.
- **Tests:** "the search is read again once…" and "a slow check pauses…" in web/test/browser/arrival-check.test.js.
