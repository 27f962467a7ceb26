# The first release answers a later token with `invalid_token`

- **Found by:** an independent test of a rollback.
- **Symptom:** 400 `invalid_token` instead of the documented 503 `token_too_new`.
- **Cause:** 474762e has no such code, and rejects every first byte but 1. No token can change that.
- **Fix:** None is possible in a later release. The token stays valid, and the manual names the code.
- **Cost:** None.
- **Test:** `TestEarlierReleaseAsksForAnotherNodeOnANewToken` covers the later releases.
  `TestNewTokenIsTooNewForAnEarlierRelease` is expected to fail with 474762e.
