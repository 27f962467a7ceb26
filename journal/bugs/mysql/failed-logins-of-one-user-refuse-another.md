# The failed logins of one user refused the sources of another

- **Found by:** an independent test of the fixes of the database connectors.
- **How it showed:** Beside a source whose user needs PAM, a healthy source could not replace its connections. No release had the bug.
- **Cause:** [The interval between handshakes](unfinished-logins-block-the-address.md) applied to all users of a server, and the failing source took each turn.
- **Fix:** Each user may try once at any time after the last successful login. A success ends the interval for all.
- **Cost:** A fault adds one unfinished handshake for each user.
- **Test:** `TestFailuresOfOneUserDoNotDelayAnother`.
