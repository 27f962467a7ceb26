# New nodes with stale lists of peers each take the whole `limits`

- **Found by:** an independent test of a rolling update with `peers: dns:` and a DNS cache.
- **How it shows:** A source with `max_concurrency: 4` had up to 12 requests in flight, for up to 8 s.
- **Cause:** A new node with a stale list has only old nodes as voters. Once those have exited, it counts them as absent and uses the whole limits. The new nodes do not know each other.
- **Fix:** Open, with no attempt yet.
- **Test:** `TestNewNodesWithStaleListsOfPeersShareOneLimit`, which is expected to fail.
