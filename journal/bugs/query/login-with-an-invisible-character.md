# `person:` missed a login with an invisible character

- **Found by:** a comparison of `person:` with the previous release on PostgreSQL.
- **How it showed:** In a text field that names people, the login `dweiss` no longer found a value with a zero-width space between its letters.
- **Cause:** `OpLogin` compared only the stored text, while the search of words that it replaced also reads the repaired text.
- **Fix:** A text that `fold.Repair` changes is tested in both forms.
- **Cost:** Each candidate value is scanned once more.
- **Test:** `TestLoginMatchesDespiteAnInvisibleCharacter`
