# A word before the clock of a Date hides the clock

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `Date: March 1, 2024 at 11:30 PM` gives the time 00:00 UTC.
- **Cause:** `looseClockExpression` allows only spaces, a comma or `T` before the clock.
- **Fix:** `normalizeClock` moves the clock next to the date. That changes the key of the message, so only a new walk does it: its token has the flag `HasPreciseTimes` for the source.
  The same flag makes PostgreSQL truncate a text time in a query without a term on it.
- **Cost:** Every new token with an IMAP source, or a PostgreSQL source with a time, has format 5. A gateway's entry must be printed again to get the fix.
  The flag takes space in the plan, so an interleave accepts 277 PostgreSQL sources, one fewer (`TestMaxSourceCounts`).
- **Test:** `TestDateWithAWordBeforeItsClockKeepsTheClock`, `TestSeparatedClocksAreRead`, `TestOnlyANewWalkSortsByASeparatedClock`, `TestStartTimeDoesNotRoundATextTime`.
