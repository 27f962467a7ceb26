# A number that only OpenSearch can read is not a possible match

- **Found by:** `TestPushdownOnEveryMappingKeepsTheRows`, which compares pushed and unpushed searches.
- **How it showed:** `value>100` returns a document with `"12f"` without pushdown, as an unreadable number, and omits it with pushdown.
- **Cause:** The cluster parses the text as 12 and does not list it in `_ignored`.
- **Fix:** Open. Its index entries equal those of the number 12, so no query can select it. `unsearchable:true` finds it.
- **Cost:** None.
- **Test:** `TestNumberThatOnlyTheClusterReadsIsAPossibleMatch` is expected to fail

## A failed attempt: search `_source`
A derived field that selects the numbers stored as text found the one document with `"12f"` among 300,000, in 4.4 s on an overloaded machine. Every request that compares a
`float` or `double` would pay that, so healthy sources would exceed `source_timeout`.
