# A node that could not reach a gateway named its healthy sources

- **Found by:** an independent test of the gateways.
- **Symptom:** With `peers`, every page of such a node got `unreachable`, while the other nodes served them.
- **Cause:** The relay through a peer covered only the reads of one source, and a site request went past it.
- **Fix:** A site request that finds no connection goes through a peer, and so do the later ones until a probe has reached the gateway. After a timeout only the later ones do.
- **Cost:** A page that needs a gateway which refuses all connections fails after the retries of two nodes. On a path that drops packets, the first pages still fail with `timeout`, once for each source that leads a request.
- **Test:** `TestNodeThatCannotReachASiteReadsItThroughAnother`, `TestRequestAfterATimeoutOfASiteGoesThroughAnotherNode`, and for the open case `TestFirstRequestOnASilentPathToASiteGoesThroughAnotherNode`.
