# A condition on the time hid possible matches without one

- **Found by:** an independent test of the REST presets.
- **How it showed:** In `newest` with `start_time`, the row of a withheld mailbox was missing.
- **Cause:** The stream concluded from a pushed condition on the time that no row without one can match.
- **Fix:** Only the bound of a range allows that conclusion.
- **Cost:** One request for each source and walk.
- **Test:** `TestPossibleMatchWithoutATimeFollowsABoundedQuery`
