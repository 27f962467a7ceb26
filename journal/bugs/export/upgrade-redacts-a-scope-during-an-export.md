# The upgrade that hides a credential in a REST scope makes an export incomplete

- **Found by:** an independent test of [that fix](../rest/rest-scope-shows-a-secret.md).
- **How it showed:** An export began on `7bad3e9` with `request.path: /{api_token}/cases` and ended on a later node. It had every row, and its manifest said that the
  scope had changed and showed the token in `earlier_scopes`.
- **Cause:** The checkpoint holds the earlier scope, and scopes are compared as text.
- **Fix:** The command and the page replace text in an earlier scope by the placeholder of the final scope, if it has that offset and that hash. They then compare the scopes.
- **Cost:** One other credential in 65,536 passes as the same one, as it does between two later nodes. The checkpoint holds the credential until the export ends.
- **Test:** `TestExportAcrossTheUpgradeThatRedactsACredentialIsComplete`, `TestManifestRedactsThePresentCredentialInEarlierScopes`, and the same cases in the page's unit tests.
- **Open:** `TestManifestOmitsACredentialThatWasReplacedAtTheUpgrade`. Without a matching hash, a former credential cannot be told from a project's name, which the manifest must state.
