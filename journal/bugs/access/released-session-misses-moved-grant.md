# A session of the last release loses a source whose grant moves

- **Found by:** an independent test of sessions across an upgrade.
- **Symptom:** After the upgrade, a reload moved a grant between two of a user's groups. Her searches then covered one of two sources.
- **Cause:** A session of 311a144 holds only the groups that had a grant, and was taken for one that holds all groups.
- **Fix:** A session says whether it holds all groups. One without that mark is valid only if its groups give every granted source.
  A first fix compared the grants with those at the start of the process, and so missed a group that was added with a restart.
- **Cost:** 9 bytes of JSON in a session. At an upgrade from 311a144, other users sign in again; its command does not do so by itself.
- **Test:** `TestUnmarkedSessionEndsWhenGrantedGroupsChange`, `TestUnmarkedSessionEndsWhenARestartAddsAGrantedGroup`.
