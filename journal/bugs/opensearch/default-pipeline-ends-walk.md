# A default search pipeline ended the walk at its first short reply

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** With `truncate_hits`, 20 of 600 rows came, and the count agreed, with no sign.
- **Cause:** A reply with fewer hits than `size` passed for the last one.
- **Fix:** Searches and counts define a pipeline of their own on OpenSearch 2.9 and later, so one that is set during a walk has no effect either. Refusing the source would have blocked every index
  with a pipeline for hybrid search. Also, a search without a cursor asks for a count up to its size, and `keyset.Page` refuses a reply that falls short of it. A later search has no such
  evidence, because its count includes the hits before the cursor.
  A review found that the empty pipeline showed the documents that a `filter_query` hides, so the definition is now read with the mappings, and its filters are kept for their own indexes.
  If it cannot be read, one search with a global aggregation shows whether the pipeline hides a document, and the source is then refused.
- **Cost:** Each load of the mappings takes one or two more requests for each default pipeline. A new filter takes effect within a minute.
- **Test:** `TestServer/DefaultPipeline`, `TestReplyWithFewerHitsThanMatchesIsRefused`.
