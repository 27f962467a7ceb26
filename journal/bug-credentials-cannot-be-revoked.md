# A copied cookie or login code stays valid

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A copy of the cookie is accepted after sign-out. The code of `fedsearch login` is redeemed twice with its PKCE verifier.
- **Cause:** Both are sealed values, and no node records their use ([sign-in.md](sign-in.md)).
- **Open:** No fix was tried. A refusal on every node, also after a restart, needs shared storage.
- **Test:** `TestCopiedCookieIsRefusedAfterSignOut` and `TestLoginCodeIsRedeemedOnlyOnce` are expected to fail.
