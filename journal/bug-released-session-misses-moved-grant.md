# A session of the last release loses a source whose grant moves (partly open)

- **Found by:** an independent test of sessions across an upgrade.
- **Symptom:** After the upgrade, a reload moved a grant between two of a user's groups. Her searches then covered one of two sources.
- **Cause:** A session of 311a144 holds only the groups that had a grant, and was taken for one that holds all groups.
- **Fix:** A session says whether it holds all groups. One without that mark ends with 401 if one of its groups has left
  `auth.grants`, or if the groups there have changed since the start of the process.
- **Open:** A group that is added with a restart goes unnoticed until the session expires. The node then sees the same session and grants
  as for a user outside that group. Refusing both would fail every signed-in command of 311a144 at an upgrade, since it does not renew on 401.
- **Cost:** 9 bytes of JSON in a session.
- **Test:** `TestUnmarkedSessionEndsWhenGrantedGroupsChange`. `TestUnmarkedSessionEndsWhenARestartAddsAGrantedGroup` is marked as expected to fail.
