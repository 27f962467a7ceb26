# A keyword with several mailboxes matched only some

- **Found by:** an independent test of queries and connectors.
- **How it showed:** A domain missed `Dana <dana@north.example>, bob@south.example`.
- **Cause:** A value was split only if it ended in `>`, and bare addresses were not tested.
- **Fix:** Every address of the value is tested. PostgreSQL and OpenSearch get a filter that also finds the address inside a value, in a [new walk](bug-pushed-text-invisible-differences.md).
  It stays open for a `native` or `rest` source with `pushdown` on the keyword. It has only equality and prefixes, and any text can precede the address, so no filter keeps every match. `fedsearch check` reports such a field.
- **Cost:** PostgreSQL needs a partial index for a rare address, and leaves `NOT` on such a field to the engine. OpenSearch reads every document if the keyword has `ignore_above` and no `text` field.
- **Test:** `TestEveryMailboxOfAValueMatches`, `TestPushedTermsMatchLeniently`; `TestPushedAddressMatchesInsideAMailbox` is expected to fail
