# A word before the clock of a Date hides the clock

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `Date: March 1, 2024 at 11:30 PM` gives the time 00:00 UTC.
- **Cause:** `looseClockExpression` allows only spaces, a comma or `T` before the clock.
- **Fix:** Open; no code was tried. Reading the clock changes the key of the message, so a stored bookmark could skip it. It requires further `KeyRules`, and a mark for them in every new token with an IMAP source, which released nodes and gateways must refuse.
- **Test:** `TestDateWithAWordBeforeItsClockKeepsTheClock` is expected to fail. `TestDateWithAWordBeforeItsClockKeepsItsStoredKey` guards stored bookmarks.
