# One 503 from the token endpoint was reported as a refused sign-in

- **Found by:** an independent test of access control.
- **Symptom:** An export ended with `invalid_client`.
- **Cause:** After any failure x/oauth2 repeats the request with the secret in the body, and reports only the second error.
- **Fix:** Within one call, the transport repeats its first outage instead of sending again.
- **Cost:** None.
- **Test:** `TestOutageOfTheTokenEndpointIsRetryable`.
