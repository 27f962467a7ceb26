# A standby was still read after the primary had returned

- **Found by:** an independent test of the fixes of the database connectors.
- **How it showed:** 45 s after a short pause of the primary, the link of the standby stalled. A search had 100 of 300 rows with no sign.
- **Cause:** The host was selected only at the login, and a warm connection has no end.
- **Fix:** While a standby is read, a probe in the background looks for a primary. Once it has found one, the pool replaces its connections and the request is retried.
- **Cost:** A source that reads a standby logs in at each host at most every 10 s, beside its pool.
- **Test:** `TestStandbyIsLeftOnceThePrimaryAnswers`.
