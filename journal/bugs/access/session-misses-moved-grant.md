# A session missed a grant that moved between its groups

- **Found by:** an independent test of access control.
- **Symptom:** After a reload moved a source from one of a user's groups to another, her bookmark got 403 and a new search covered
  1 of 2 sources as complete.
- **Cause:** The session kept only the groups that had a grant at the sign-in, and the denial reason of that moment.
- **Fix:** A session keeps all groups, and grants and the reason are evaluated for each request. A session whose groups do not fit
  carries a digest of the granted groups, and gets 401 when they change. The command renews its session after a 401.
- **Cost:** Cookies of up to 4 KB. A user in very many groups signs in again when a group enters or leaves `grants`.
- **Test:** `TestSessionFollowsAGrantBetweenItsGroups`, `TestCommandRenewsASessionThatAChangeOfGrantsEnded`.
