# A copied cookie or login code stays valid

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A copy of the cookie is accepted after sign-out. The code of `fedsearch login` is redeemed twice with its PKCE verifier.
- **Cause:** Both are sealed values, and no node records their use ([sign-in.md](../../decisions/sign-in.md)).
- **Open:** No fix is possible without shared storage. Take two histories with the same sign-in. In the first, node A handles the sign-out, or redeems
  the code. In the second, it does not. Then all nodes restart, and node B gets the cookie or the code. Its files, clock and request are equal in both, so it
  gives one answer. It must accept in the second, because a session works on every node. A list in memory would pass the two tests, which use one
  process, but not cover another node. Keeping the state at the provider would need a request for each page to an endpoint that OpenID Connect does not require.
- **Test:** `TestCopiedCookieIsRefusedAfterSignOut` and `TestLoginCodeIsRedeemedOnlyOnce` are expected to fail.
