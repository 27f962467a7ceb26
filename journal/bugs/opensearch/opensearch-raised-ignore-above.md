# A keyword indexed before `ignore_above` was raised is missed

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `value:kickback` missed a document written under `ignore_above: 5`, once the setting was raised or removed.
- **Cause:** The mapping does not show its past, and the cluster does not index old documents again.
- **Fix:** A search on a keyword also reads the documents without an indexed value. It stays open for an array: `["a", "kickback"]` and `["a"]` have the same index entries,
  so only reading every document would find it. `_update_by_query` indexes them.
- **Cost:** A search on a sparse keyword reads most of the index, unless the cluster's state shows that no mapping has changed. `fedsearch check` says so.
- **Test:** `TestKeywordIndexedUnderALowerIgnoreAboveMatches`; `TestArrayElementIndexedUnderALowerIgnoreAboveMatches` is expected to fail

## A failed attempt: search `_source`
A `script` query cannot read `_source`, and fails with `script_exception`. A derived field in the request can. On 300,000 documents and an overloaded machine, a search of one took
12 to 13 s, where the indexed keyword took 15 to 17 ms. Any index whose mapping has ever changed would need it, so healthy sources would exceed `source_timeout`.
