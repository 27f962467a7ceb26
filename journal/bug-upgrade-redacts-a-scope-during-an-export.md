# The upgrade that hides a credential in a REST scope makes an export incomplete

- **Found by:** an independent test of [that fix](bug-rest-scope-shows-a-secret.md).
- **How it showed:** An export began on `7bad3e9` with `request.path: /{api_token}/cases` and ended on a later node. It had every row, and its manifest said that the
  scope had changed and showed the token in `earlier_scopes`.
- **Cause:** The checkpoint holds the earlier scope, and scopes are compared as text.
- **Fix:** Open, and not attempted. A client could compare the hash with the earlier text. But the earlier release has shown the credential to every caller, so it must be
  replaced, and that voids the position in any case.
- **Test:** `TestExportAcrossTheUpgradeThatRedactsACredentialIsComplete`, expected to fail.
