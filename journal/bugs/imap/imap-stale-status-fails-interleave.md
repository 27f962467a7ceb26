# An outdated STATUS ended an IMAP interleave with `source_changed`

- **Found by:** an independent test of clients and connectors, on Dovecot.
- **How it showed:** At a round trip of 200 ms, 3 of 160 interleaves over a busy mailbox failed although at most 3 folders could grow. The same token worked afterwards.
  With the fix, none of 1,160 failed.
- **Cause:** Dovecot answers a STATUS that is pipelined behind NOOP with the earlier state of the open folder. If another connection had read
  further, that folder seemed to have shrunk, and the syndromes had no solution. Only an attempt that succeeded was repeated after such a change.
- **Fix:** The first attempt's refusal is repeated on the same connection, which is then current.
- **Cost:** One more round trip before a true refusal.
- **Test:** `TestConnectionWithAStaleOpenFolderKeepsThePosition`.
