# A short outage during a renewal ended the sign-in

- **Found by:** an independent test of access control.
- **Symptom:** After one 503 from UserInfo, each later renewal got `invalid_grant`.
- **Cause:** The node dropped the provider's new refresh token with the refusal, and the old one was single-use.
- **Fix:** The node returns the new refresh token with an access token that grants nothing, gets 503 and expires at once. Released
  commands store it and retry.
- **Cost:** None.
- **Test:** `TestRenewalKeepsASingleUseRefreshTokenThroughAnOutage`.
