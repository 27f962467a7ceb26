# A withdrawn signing key was accepted while the provider was slow

- **Found by:** an independent test of access control.
- **Symptom:** After 70 s without requests, a token of a withdrawn key got a page when the provider took 2.5 s.
- **Cause:** After 2 s of waiting, keys of any age were used.
- **Fix:** Expired keys serve only if a fetch has failed within the last minute.
- **Cost:** With a provider that hangs, the first bearer request after a pause waits 10 s instead of 2 s.
- **Test:** `TestWithdrawnKeyIsNotTrustedWhileTheProviderIsSlow`.
