# A user in 60 granted groups could not sign in

- **Found by:** an independent test of access control.
- **Symptom:** The callback answered 500, because the cookie needed 4,764 bytes.
- **Cause:** The cookie held the full name of each granted group.
- **Fix:** If the names do not fit, the session holds one bit for each key of `grants`, and a digest of those keys.
- **Cost:** Such a session ends when the keys change. A node of an earlier release denies it every source.
- **Test:** `TestSessionOfAUserInManyGroups`.
