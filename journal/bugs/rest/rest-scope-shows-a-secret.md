# The scope of a REST source showed a secret in its path

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With `request.path: /{api_token}/cases` and no `description`, `/v1/sources` and each manifest held the token.
- **Cause:** The default scope is the expanded path.
- **Fix:** A variable with the name of a credential appears as that name and 16 bits of its SHA-256, so an export still notices another value.
- **Cost:** The scope of such a source changes, so an export that an earlier command runs across the upgrade is incomplete. One change of the value in 65,536 keeps the
  scope, although it still voids an open position.
- **Test:** `TestScopeOmitsACredentialInThePath`.
- **Open:** [a credential that is replaced during an export across the upgrade](../export/upgrade-redacts-a-scope-during-an-export.md), and `TestScopeOmitsASecretWithoutTheNameOfACredential`. An entry with a secret in a literal segment or under another name can equal one with
  a project's name there, which the manifest must state. No rule on the entry separates them.
