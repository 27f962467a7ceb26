# A replica with an earlier list of mailboxes omits the others (open)

- **Found by:** an independent test of the gateways, by reading. A test on Dovecot then showed it.
- **How it shows:** A replica whose file lacked one of three mailboxes gave 9 of the 13 remaining rows. The pages were complete, and no source was unverified.
- **Cause:** The list may change during a walk, so no pinned setting covers it, and a gateway cannot tell an earlier list from a later one. Only an export compares the scopes of its batches.
- **Why it is open:** No fix was tried. A node could send the hash of the list in its entry, and prefer a replica that has it. That changes the protocol, and needs the entry printed again after each change of the list.
- **Test:** `TestReplicaWithAnEarlierListOfMailboxesOmitsNoMailbox`, which is expected to fail.
