# An exhausted source was dropped together with a revoked one

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** `--drop-sources a,b` called `a` partly exported if the grant of `b` was revoked.
- **Cause:** The request for the status of `a` failed with `forbidden`.
- **Fix:** It is repeated without the revoked sources.
- **Cost:** One request.
- **Test:** `TestExhaustedSourceIsNotDroppedBesideARevokedOne`
