# An owner with other files or node settings answered for the node

- **Found by:** independent tests of a cluster under faults and of upgrades.
- **Symptom:** With an older `mailboxes_file` on the owner, every node omitted a mailbox from complete pages. A smaller `memory_limit` on the owner hid a large file. An old credential file or a shorter `source_timeout` there made every node name a healthy source.
- **Cause:** The digest by which an owner accepts a read covered only the YAML entry and the release.
- **Fix:** It also covers the content of each file that the entry names, `source.Environment`, and the scope that the connector describes.
- **Cost:** Nodes that differ in one of these read the source through separate owners, so the source has more connections. They still share its `limits`.
- **Test:** `TestOwnerWithAnotherCopyOfASourceFileIsPassedOver`, `TestOwnerWithOtherNodeSettingsIsPassedOver`.
