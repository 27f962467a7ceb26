# One truncated UserInfo reply denied a token every source

- **Found by:** an independent test of access control.
- **Symptom:** A bearer token got 403 until it expired.
- **Cause:** An error while reading a body did not count as an outage, and the denial was cached.
- **Fix:** The provider's transport reads each body whole, so a truncation is an outage at every endpoint. A denial that follows a
  refusal by UserInfo is cached for 5 s.
- **Cost:** A token that UserInfo refuses causes a request to it every 5 s.
- **Test:** `TestTruncatedUserInfoIsAnOutage`, `TestRefusalByUserInfoIsCachedBriefly`.
