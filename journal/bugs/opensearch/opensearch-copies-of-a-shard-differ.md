# OpenSearch walks omitted documents that an earlier walk had returned

- **Found by:** an independent test of clients and connectors, on a cluster of OpenSearch 3.5 with three nodes.
- **How it showed:** With one replica and `refresh_interval: 30s`, successive complete walks returned 120, 100, 181, 150 and 100 rows after the last write.
- **Cause:** Each copy of a shard refreshes at its own time, and the cluster chose a copy for each request.
- **Fix:** Searches and counts send a constant `preference`. The same walks then returned 100 rows, and from the refresh on 200.
- **Cost:** One copy of each shard serves all of fedsearch's searches, so replicas add no throughput. If its node hangs, pages time out until the cluster removes it.
  With one of two data nodes paused, that took 34 s, both with and without the preference. The preference also lifts the cluster's restriction of searches to search replicas.
- **Still open:** The choice changes when a copy is added or lost. And a node that the cluster has removed answers from its old copy, which the connector
  [notices only after a pause](resumed-node-omits-documents.md).
- **Test:** `TestAllRequestsReadTheSameCopyOfAShard`, and the expected failure `TestNodeThatLeftItsClusterOmitsNoDocument`.
