# One deleted Google user refused all mailboxes

- **Found by:** an independent test with mocks that follow the vendors' documents.
- **How it showed:** With a service account, one name without an account made the source `unreachable`.
- **Cause:** Google refuses that user at the token endpoint, which did not count as a refused login.
- **Fix:** The statuses 400, 401 and 403 of that endpoint do. The mailbox is withheld if another one opens.
- **Test:** `TestUserWithoutAnAccessTokenIsWithheld`.
