# Tags and ledgers vanished when the client's address changed

Found by an independent test of the operator's tools. In mode `none`, a saved review had 1 of 4 tagged rows after the balancer had moved.

- **Cause:** the stores were named by `user_id`, which is the address of the TCP peer in that mode.
- **Fix:** that mode has one owner, who adopts the tags of every address, and the ledgers of [the known ones](../../decisions/web-ledger.md).
- **Test:** "tags and the ledger outlast a change…" in web/test/browser/saved-work.test.js, and web/test/unit/stored-review.test.js.
