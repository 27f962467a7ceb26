# `person:` missed a login inside a mention or an account

- **Found by:** a review of the fix for logins that matched other people.
- **How it showed:** In a text field that names people, the login `dweiss` no longer found `@dweiss`, `[~dweiss]`, `dweiss@host` or `dweiss/NORTH`.
- **Cause:** A word was compared with the login only as a whole, or after a domain.
- **Fix:** The marks of a mention are ignored. A login inside another account is a possible match, since the account may be someone else's.
- **Test:** `TestLoginMatchesOnlyAWholeParty`
