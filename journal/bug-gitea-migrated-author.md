# A migrated Gitea issue is not found by its author

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `author:dana` missed the issues and comments that Dana wrote before a migration.
- **Cause:** The API of Gitea 1.25 gives the importing user, and an empty `original_author`.
- **Fix:** Open. The reply does not hold the name, so no mapping of the preset can find it.
- **Test:** `TestMigratedGiteaIssueIsFoundByItsAuthor`, which migrates with `gitea restore-repo`, is expected to fail.
