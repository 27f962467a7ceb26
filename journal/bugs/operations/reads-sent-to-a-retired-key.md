# A node sent reads to a peer that held only a retired key

- **Found by:** a review of the documented limits.
- **Symptom:** Whoever had a retired key and a listed address received queries, and could answer them with any rows.
- **Cause:** Both ends proved only the first key of the accepting node.
- **Fix:** Each end proves the first key of the other, which the upgrade's headers name.
- **Cost:** The link protocol is `fedsearch-peer/3`. During an upgrade, old and new nodes pass over each other, and each group applies the limits.
- **Test:** `TestPeerWithOnlyARetiredKeyReceivesNoRead`.
