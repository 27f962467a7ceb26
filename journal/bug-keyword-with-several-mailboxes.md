# A keyword with several mailboxes matched only some

- **Found by:** an independent test of queries and connectors.
- **How it showed:** A domain missed `Dana <dana@north.example>, bob@south.example`.
- **Cause:** A value was split only if it ended in `>`, and bare addresses were not tested.
- **Fix:** Every address of the value is tested. It stays open that a source which filters the keyword itself compares the whole value: the native protocol has no wider filter, and without one every search by address would read the whole source.
- **Cost:** None.
- **Test:** `TestEveryMailboxOfAValueMatches`; `TestPushedAddressMatchesInsideAMailbox` is expected to fail
