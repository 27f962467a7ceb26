# A user in about 45 groups cannot sign in behind nginx

- **Found by:** an independent test of the fix for moved grants, which caused it.
- **Symptom:** With 44 to 47 directory groups, one of them granted, nginx 1.22 answered the callback with 502, "upstream sent too big header".
- **Cause:** A session kept all groups up to the size of a cookie, so the response header exceeded nginx's default buffer of 4 KiB. The
  code of `fedsearch login` also holds the provider's refresh token.
- **Fix:** A session's JSON has at most 2,300 bytes, and in a code that includes the refresh token.
- **Cost:** More users have a session that ends when a group enters or leaves `auth.grants`.
- **Test:** `TestCallbackHeaderFitsInAProxyBuffer`.
