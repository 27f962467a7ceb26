# A hedge took the silent path if every peer was late

- **Found by:** one failure of `TestOwnerWhosePacketsToTheSourceAreLostBlamesNoSource` on an overloaded machine.
- **How it showed:** A healthy source was named with `timeout`, although other nodes could reach it. Dials of 480 ms give the same failure each time.
- **Cause:** A relay had to answer within 160 ms, its handshake included. If none did, the read's only hedge used the node's own path.
- **Fix:** The peers that were passed over then get a second, as they do once the path is known to have failed.
- **Cost:** When all peers fall silent, hedges can wait up to a second.
- **Test:** `TestHedgeOfASilentPathWaitsForPeersThatAreAllLate`.
