# A renewal failed without an ID token

- **Found by:** an independent test of access control.
- **Symptom:** The command exited 1 and advised adding `openid` to the scopes.
- **Cause:** A renewal required an ID token, which OpenID Connect makes optional there.
- **Fix:** Without one, the groups come from the access token or from UserInfo. If neither has them, the renewal is refused with
  that reason.
- **Cost:** None.
- **Test:** `TestRenewalWithoutIDToken`.
