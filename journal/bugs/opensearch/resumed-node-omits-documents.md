# An OpenSearch node that resumed after a pause omitted the latest documents

- **Found by:** an independent test of clients and connectors, on a cluster of OpenSearch 3.5 with three nodes.
- **How it showed:** The data node at `url` was paused. The cluster removed it after 32 s, and indexed 100 further documents. For 2.1 s after the node had resumed,
  every walk lacked 45 to 49 of them with no sign, in 3 of 3 runs.
- **Cause:** Such a node does not yet know that it was removed, and searches its old copies. It also still forwards requests to the cluster manager, so a reload of the mappings succeeds.
- **Fix:** The connector reloads the mappings every 20 s, so 30 s without a reply mean that the node may have been removed. From then on, each search compares the version of the
  cluster manager's state with the node's, until the node's is not older. The same runs were refused for 2 to 3 s, and then had every document.
- **Found in the fix:** A second test, over a link of 300 ms, got 145 of 200 documents in two ways. A proxy's 504 counted as a reply, and now no status from 500 does.
  And the node rejoined between the first search and the comparison, which now precedes a search that starts during the silence.
  Each request also made its own comparison: 8 pages sent up to 29 requests for a version. The requests now share one, and the reload of the mappings makes it in the background.
- **Cost:** After a silence of 30 s, the searches in flight take two further round trips, or up to half of `source_timeout` if those requests hang. While the silence lasts, one such request
  at a time is sent outside `requests_per_second`. A healthy source gets no further request: after 65 s without a page, a resume took 0.32 to 0.37 s over that link.
- **What lost:** A comparison beside the searches, once a second, would send 200 requests a second from 200 nodes to each cluster manager. Expiring the mappings after 30 s would fail
  searches while a hung cluster manager is replaced. A comparison beside the first search would save round trips only just after an outage, and the node could rejoin between the two requests.
- **Still open:** Nothing is noticed behind a load balancer whose other nodes keep answering, without the permission `cluster:monitor/state`, with a shorter fault detection than the default, or by a process that
  starts in those 2 s. A search that waits for the paused node is checked only afterwards, which is too late if the node rejoins within two round trips. A node that is cut off from its cluster manager serves until the mappings are a minute old, because searches must survive the election of a new one.
- **Test:** `TestResumedNodeIsRefusedUntilItHasRejoined`, `TestSearchThatEndsAfterTheNodeHasRejoinedIsRefused`, `TestNodeThatRejoinsRightAfterTheFirstSearchIsRefused`,
  `TestErrorOfAProxyDoesNotEndTheSilence`, `TestRequestsShareOneMembershipCheck`, and for the node that is cut off the expected failure `TestNodeThatLeftItsClusterOmitsNoDocument`.
