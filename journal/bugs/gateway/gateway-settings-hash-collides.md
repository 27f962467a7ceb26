# One in 2,048 changes at a gateway went unnoticed for an unread source

- **Found by:** `TestChangeOfTheTargetOfANodeAliasIsNoticedBeforeASourceIsRead`, which failed in about one of 1,000 runs. The hashes of a REST source depend on its port.
- **Symptom:** After a change at the gateway and a new entry, a bookmark continued in other rows on complete pages, if it had not read that source yet.
- **Cause:** A plan had only 12 bits for the gateway's settings. The value 0 also stood for an entry of 0.7.0, which is not compared.
- **Fix:** A plan has 20 bits for them, and their value is never 0.
- **Cost:** A little over 1 byte of a token for each source behind a gateway that has distinct settings. This changes format 7 for those sources only.
- **Not changed:** The stream format, which covers a source once it has been read, has a hash of 16 bits.
- **Test:** `TestChangedGatewaySettingsRefuseOnlyAnUnreadSource`, in which 10 of 20,000 changes went unnoticed.
