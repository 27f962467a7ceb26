# A migrated Gitea issue is not found by its author

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `author:dana` missed the issues and comments that Dana wrote before a migration.
- **Cause:** The API of Gitea 1.25 gives the importing user, and an empty `original_author`.
- **Fix:** No reply holds the name, so it cannot be searched. `unsearchable:true` lists each issue that is older than its repository or its author's account.
- **Cost:** One more request for a record, and for each reply to a query that reads `unsearchable_parts`.
- **Test:** `TestMigratedGiteaIssueIsFoundByItsAuthor`, which migrates with `gitea restore-repo`, and `TestGiteaIssueThatPredatesItsRepositoryIsListed`.
