# The people file split or refused the accounts of other systems

- **Found by:** a review of the fix for pasted identifiers, which compared files with the previous release.
- **How it showed:** `auth0|5f7c8ec7` became two logins with no sign, so `person:` missed its rows. An account of Matrix, XMPP or Notes was refused even in quotes, and so was `Weiss, Dana (US42)` without them.
- **Cause:** A bar always separated identifiers, a value with `@` had to be a mail address, and any digit in a name suggested a login.
- **Fix:** These forms stay one identifier. One that has a delimiter of lists is matched by its words in a text.
- **Test:** `TestAccountOfAnotherSystemStaysOneIdentifier`, `TestLoginWithADelimiterMatchesInAList`
