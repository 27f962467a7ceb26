# A reload during an outage of the provider locked out bearer tokens

- **Found by:** an independent test of access control.
- **Symptom:** After SIGHUP, a working token without a groups claim got 503.
- **Cause:** Each reload started with an empty cache of verified tokens.
- **Fix:** The cache belongs to the provider, which outlasts reloads. It holds groups, and the current grants are applied to them
  for each request.
- **Cost:** 8 bytes for each group of a cached token.
- **Test:** `TestBearerTokenSurvivesAReloadDuringAnOutage`.
