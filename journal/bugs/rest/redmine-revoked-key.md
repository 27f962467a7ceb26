# A revoked Redmine key gave complete pages of public issues

- **Found:** A review of the connectors. For up to 10 s, pages lacked the private issues.
- **Cause:** The check of the credentials ran beside the list, and its result was kept for 10 s.
- **Fix:** The check follows the last request of each reply, hit count and record. A revocation that is undone before that check is not
  noticed.
- **Cost:** One request and one round trip for each reply of a source with `request.credentials_check`.
- **Test:** `TestRevokedRedmineKeyRefusesTheNextPage`.
