# A default search pipeline ended the walk at its first short reply

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** With `truncate_hits`, 20 of 600 rows came, and the count agreed, with no sign.
- **Cause:** A reply with fewer hits than `size` passed for the last one.
- **Fix:** Searches and counts define an empty pipeline on OpenSearch 2.9 and later, so one that is set during a walk has no effect either. Refusing the source would have blocked every index
  with a pipeline for hybrid search. Also, a search without a cursor asks for a count up to its size, and `keyset.Page` refuses a reply that falls short of it. A later search has no such
  evidence, because its count includes the hits before the cursor.
- **Cost:** A pipeline with `filter_query` no longer restricts the rows.
- **Test:** `TestServer/DefaultPipeline`, `TestReplyWithFewerHitsThanMatchesIsRefused`.
