# Rotating an API key in the user name voided REST bookmarks

- **Found:** An independent test of [the pinned account](rest-bookmark-under-another-account.md), with the passwords `api_token` and `x-oauth-basic`, and with a pair of keys. No release had the bug.
- **Cause:** A user name counted as a key only if the password had at most one character.
- **Fix:** A user name without `@` is also a key if it has a UUID, or 24 letters and digits in a row.
- **Cost:** A change between two such accounts is not noticed, as in earlier releases.
- **Test:** `TestAnotherAccountOfARESTSourceVoidsItsPositions`.
