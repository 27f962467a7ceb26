# An id that Jira lacks failed the search

- **Found:** An independent test of the presets. The reply is not confirmed for `/search/jql`.
- **Cause:** No rule knew the status 400 for an unknown value.
- **Fix:** `contains` may hold placeholders, and the preset takes that reply for an empty list if it names the pushed id, project or status.
  An unknown value in the scope, and an anonymous reply, stay failures.
- **Test:** `TestJiraValueThatTheSiteLacksMatchesNoIssue`.
