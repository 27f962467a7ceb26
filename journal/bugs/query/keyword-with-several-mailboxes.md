# A keyword with several mailboxes matched only some

- **Found by:** an independent test of queries and connectors.
- **How it showed:** A domain missed `Dana <dana@north.example>, bob@south.example`.
- **Cause:** A value was split only if it ended in `>`, and bare addresses were not tested.
- **Fix:** Every address of the value is tested. PostgreSQL and OpenSearch get a filter that also finds the address inside a value, in a [new walk](pushed-text-invisible-differences.md).
  It stays open for a `native` or `rest` source with `pushdown` on the keyword. It has only equality and prefixes, and any text can precede the address, so no filter keeps every match. `fedsearch check` reports such a field.
- **Cost:** PostgreSQL needs a partial index for a rare address, and leaves `NOT` on such a field to the engine. OpenSearch reads every document if the keyword has `ignore_above` and no `text` field.
- **Test:** `TestEveryMailboxOfAValueMatches`, `TestPushedTermsMatchLeniently`; `TestPushedAddressMatchesInsideAMailbox` is expected to fail

## Why no filter finds the rest
The protocol has `eq` and `prefix` on a keyword. Take any filter, and a character c with which none of its finitely many non-empty values starts. Every predicate
has the same result for `c <dana@north.example>` and for `c <bob@south.example>`, so a filter that keeps the first keeps the second. Any name can precede the address,
so the filter can exclude no prefix either, and at most the finitely many values that it lists. That is a scan, which `pushdown: none` and `~` already request.
A row that a REST API's `inexact` filter does return is kept: `TestLenientMatchThatTheAPIReturnsIsKept`.
