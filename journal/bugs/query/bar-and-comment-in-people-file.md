# The people file kept two logins as one, and refused a name after an address

- **Found by:** a review of the fix for [the accounts of other systems](account-split-in-people-file.md).
- **How it showed:** `dweiss|U0417` matched neither login, and `dana@north.example (Dana)` was refused.
- **Cause:** Any value with a bar had the form of an Auth0 account, and a display name was known only before an address.
- **Fix:** Such a value also gives its parts, unless it starts with a known provider. A capitalized name in parentheses after an address is ignored.
- **Cost:** The name of an unknown provider becomes a login too.
- **Test:** `TestLoginsWithABarAndAnAddressWithANameGiveEachIdentifier`
