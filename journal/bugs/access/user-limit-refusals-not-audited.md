# Refusals by user_limits were not audited

- **Found by:** an independent test of the operator's tools.
- **Symptom:** 16 refused searches of 20 had no audit line.
- **Cause:** The refusal came before the request was decoded. So did that for too many large bodies.
- **Fix:** With an audit log, such a request is decoded and audited. A large body that is not read is audited without its query.
- **Cost:** The node reads the body of a refused request.
- **Test:** `TestRefusalsByUserLimitsAreAudited`.
