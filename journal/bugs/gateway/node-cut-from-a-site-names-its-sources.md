# A node that could not reach a gateway named its healthy sources

- **Found by:** an independent test of the gateways.
- **Symptom:** With `peers`, every page of such a node got `unreachable`, while the other nodes served them.
- **Cause:** The relay through a peer covered only the reads of one source, and a site request went past it.
- **Fix:** A site request that finds no connection goes through a peer, and so do the later ones until a probe has reached the gateway. So does a request or a reply that has timed out, and its reply must then begin within half of `source_timeout` and 2 s.
- **Cost:** A page that needs a gateway which refuses all connections fails after the retries of two nodes. On a path that drops packets, a page takes `source_timeout` once for each source that leads a request. A site that is silent to all nodes is first named up to 2 s later.
- **Test:** `TestNodeThatCannotReachASiteReadsItThroughAnother`, `TestFirstRequestOnASilentPathToASiteGoesThroughAnotherNode`, `TestSiteReplyThatFallsSilentContinuesThroughAnotherNode` and `TestSiteThatIsSilentToAllNodesIsNamedAfterAShortAttemptOfAnother`.
