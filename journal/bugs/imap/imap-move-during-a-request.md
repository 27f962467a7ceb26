# A mail that was moved during a request was omitted

- **Found by:** an independent test of recorded histories over real servers.
- **How it showed:** With 20,000 mails and a move every 0.2 s, 5 of 39 searches in a time order ended without a match. One move between two commands did the same in every order, and in counts.
- **Cause:** The target folder was listed before the move, and the origin was searched after it. Cyrus also omits such a message from SEARCH without reporting it.
- **Fix:** If any folder has lost a message since the previous listing, the folders are listed again after the searches. The request is repeated if one has grown.
- **Cost:** One round trip after a deletion or a move, and one NOOP for each searched folder on servers other than Dovecot. While moves outpace the requests, the source fails by name.
- **Test:** `TestDovecot/MoveDuringARequest`, `TestCyrus/MoveDuringARequest`
