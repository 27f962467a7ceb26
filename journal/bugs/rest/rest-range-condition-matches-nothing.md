# A range condition that matches nothing ended a REST walk

- **Found:** An independent test of the presets. ServiceNow gave 50 of 1,200 rows; that it denies ranges in this way is not confirmed for
  `sys_id`.
- **Cause:** An empty reply passed for the end.
- **Fix:** After an empty reply to a key or a time bound, the connector lists rows without those conditions, and sends conditions that one
  of them satisfies. If that reply is empty too, the page is refused.
- **Cost:** Two requests when a keyset list ends with an empty reply.
- **Test:** `TestRangeConditionThatMatchesNothingIsRefused`.
