# A rolled-back gateway misread IMAP cursors

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** After a rollback to 4153d1c, `oldest` lost 240 of 240 mails on complete pages.
- **Cause:** A keyset cursor kept the first release's format hash although the connector's layout had changed.
- **Fix:** Every cursor of token format 4 has a new hash, and a node refuses a reply that lacks the stream format of its position.
- **Cost:** After a rollback of a gateway, all positions that the new one wrote are refused until it is upgraded again.
- **Test:** `TestNewCursorHasNoHashOfAnEarlierRelease`, `TestRollbackOfAGatewayToAnEarlierReleaseIsRefused`.
