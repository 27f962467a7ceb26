# A REST bookmark continued in the rows of another account

- **Found:** A review of the manual.
- **Cause:** No position depended on the credentials, although they select the rows of a path such as `/me/messages`.
- **Fix:** Without `scope_id`, a new token pins the user name or the OAuth client id. The `scope_id` that `fedsearch check` prints ends with a hash of it, and also keeps earlier tokens.
- **Cost:** A change of the account needs that declaration.
- **Test:** `TestAnotherAccountOfARESTSourceVoidsItsPositions`.

A token or an API key of another account cannot be told from a rotated one. Tokens of 0.7.0 and earlier pin no account.
