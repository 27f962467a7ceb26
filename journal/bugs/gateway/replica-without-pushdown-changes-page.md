# A replica without a pushdown gave another page for the same token

- **Found by:** an independent test of the gateways.
- **Symptom:** Two complete pages with different rows, depending on the replica.
- **Cause:** A gateway accepted a weaker pushdown than the walk had pinned, and the turns of the interleave then counted the rows that it rejected.
- **Fix:** The gateway applies the check of a direct read. Only a walk that began under an entry without `upstream` is exempt, and its stream format covers the difference.
- **Cost:** After a pushdown is removed at a gateway, new searches of that field are refused until the entry is printed again.
- **Test:** `TestReplicaWithoutAPinnedPushdownRefusesTheStream`, `TestChangeOfASettingKeepsTheRowsOrIsRefused`.
