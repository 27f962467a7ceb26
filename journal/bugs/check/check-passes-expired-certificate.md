# `check` passed an expired server certificate

- **Found by:** an independent test of the operator's tools.
- **Symptom:** No fault was reported for a `tls.cert_file` that every client refuses.
- **Cause:** The certificate was only loaded.
- **Fix:** Its validity period is compared with the clock, for nodes and gateways.
- **Cost:** None.
- **Test:** `TestCertificateOutsideItsValidityPeriodIsAFault`.
