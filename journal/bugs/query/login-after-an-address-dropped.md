# The people file dropped a login after an address

- **Found by:** a review of [the fix for names in parentheses](bar-and-comment-in-people-file.md).
- **How it showed:** `a@x.example (DWEISS)` gave only the address, so `person:` missed the rows of the login.
- **Cause:** Any text with a capital first was taken for a display name.
- **Fix:** One word that starts with two capitals or has an inner period is an identifier. `(Dweiss)` still has the form of a name, and is ignored.
- **Test:** `TestLoginsWithABarAndAnAddressWithANameGiveEachIdentifier`
