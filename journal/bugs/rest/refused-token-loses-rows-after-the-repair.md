# A refused token lost rows after the repair that its error advised

An independent test of the reader of one source found three cases. In each, a cursor that was made under other conditions ended the walk without evidence.

| Repair | Cause | Fix |
| --- | --- | --- |
| A result cap is lifted. | The token held the cursor of a recount, which ended the list once it had passed the former end. | A recount that shows no cap expires its cursor, and the engine seeks its position again. |
| `null_keys` is corrected. | Time paging had taken leading rows without a time for the trailing segment. | One range shows a later row with a time before those rows are delivered. A stored position of that kind is refused by name. |
| `null_keys` is added at a cap. | A position beside rows without a time was still read by cursors, but their end was no longer checked. | It continues by ranges from the next run on, and the end is checked until then. |

A new search also lost the trailing rows without a time if they lay beyond a cap. The end of that segment is now compared with the start of the opposite order.

- **Cost:** A list that is short of its total by chance is read three times instead of twice, and an unordered one fails with `source_changed` if its last row is deleted meanwhile.
  A trailing segment that spans replies costs one more request at its end.
- **Test:** `TestRefusedTokenLosesNoRowAfterTheAdvisedRepair`, which crosses the repairs with the paging styles and the orders,
  `TestTokenPassesAResultCapOnceNullKeysIsAdded`, `TestTrailingRowsWithoutATimeBeyondAResultCapAreRefused`.
