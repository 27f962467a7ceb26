# A login matched the name of another person

- **Found by:** an independent test of queries and matching.
- **How it showed:** The login `d.weiss` matched `Robert D. Weiss`, and `dana` matched `Dana Lee` in a text field. `NOT person:dana` lost these rows.
- **Cause:** A login with punctuation, and any login in a text that is no display name, was searched by its words.
- **Fix:** In `Grammar7` a login is a whole display name, or by `OpLogin` a whole party of a text. It is a possible match where the text does not tell.
- **Test:** `TestLoginMatchesOnlyAWholeParty`
