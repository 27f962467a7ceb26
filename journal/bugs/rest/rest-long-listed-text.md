# One long text in a listed REST row blocked the walk

- **Found:** An independent test of the presets, with 300 comments on a ServiceNow record.
- **Cause:** Only the arrays that details fill were shortened.
- **Fix:** Large text members are shortened in the same way, and large members that are only shown are left out. The row has `truncated:
  true`.
- **Cost:** A shortened member is an array.
- **Test:** `TestLongMemberOfAListedRowIsShortened`.
