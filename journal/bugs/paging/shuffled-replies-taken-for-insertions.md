# A source that shuffles each reply was restarted as if rows had been inserted

- **Found by:** `TestUnorderedSourceWithAnotherOrderInEachReplyRepeatsNoRow`, in about 1 of 1,000 runs.
- **How it showed:** An unordered source that shuffles its ties for each request repeated rows with `may_repeat` before it was refused. Over other seeds, 224 of 6,000 walks did.
- **Cause:** One reply cannot tell a shuffle from an insertion and a deletion near the anchor, and `followsConsumedRun` had only that reply.
- **Fix:** Before consumed rows come again, the replies are read a second time. If the rows that both reads share are in another order, the page fails with `source_changed`. None of 7,000 walks then repeated a row.
- **Cost:** One request for each reply of the window, at a restart or when the anchor has moved. An edit that moves a row between the two reads fails the page once, and the same token then works.
- **Test:** `TestUnorderedSourceThatShufflesEachReplyRepeatsNoRow`.
