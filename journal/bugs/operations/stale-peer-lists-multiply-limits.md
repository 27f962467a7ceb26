# New nodes with stale lists of peers each took the whole `limits`

- **Found by:** an independent test of a rolling update with `peers: dns:` and a DNS cache.
- **How it showed:** A source with `max_concurrency: 4` had up to 12 requests in flight, for up to 8 s.
- **Cause:** A new node with a stale list has only old nodes as voters. Once those had exited, it counted them as absent and used the whole limits. The new nodes do not know each other.
- **Fix:** A node that is not in its own list, and whose voters are all absent, takes the limits divided by the length of that list.
- **Cost:** A last node that is missing from its own list keeps that fraction.
- **What remains:** Each such node may send one request, as in a partition. A node that does not list it, but lists itself, does not leave it that fraction. Both need the nodes to exchange their addresses.
- **Test:** `TestNewNodesWithStaleListsOfPeersShareOneLimit`.
