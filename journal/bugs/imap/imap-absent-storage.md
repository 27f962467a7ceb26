# A walk ended as complete while the mail storage was absent

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** Dovecot was restarted without the user's home, and created an empty INBOX. A walk of `/*` ended after 20 of 90 rows with no sign, in every order.
- **Cause:** A missing folder counted as deleted, also if every folder was gone.
- **Fix:** A cursor shows that its mailbox had a message. If no folder of that mailbox has ever assigned a UID, the page is refused with `source_changed`, and its token continues once the storage is back.
  A time order over several mailboxes is refused if that holds for all that the request searches.
- **Cost:** If the only folders that ever had mail are deleted during a walk, the source must be restarted.
- **What remains:** A new search cannot tell such an account from an empty one. Nor can a time order once mail has arrived in the new INBOX, or if only some of its mailboxes are absent.
  An interleave [notices it despite new mail](second-reading-of-an-absent-storage.md) only after it has finished a folder. The age of a UIDVALIDITY is no evidence, since a new user's INBOX is as young.
- **Tests:** `TestWalkWaitsForAnAbsentMailStorage`. `TestNewSearchNoticesAnAbsentMailStorage` is expected to fail.
