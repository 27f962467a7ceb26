# `/metrics` named the sources to anyone who reached the balancer

- **Found by:** a review of the manual's caveats.
- **How it showed:** The route needs no credentials, and only the example of HAProxy blocked it.
- **Cause:** It did not tell a scraper from a user.
- **Fix:** In mode oidc, it refuses a forwarded request and one for the host of `public_url`, unless that is the node's own address. A scraper that used the public name must use the nodes' addresses. An explanation still names the sources without a grant: clients match those names against the selection to call an export incomplete, and that is worth more than their secrecy.
- **Test:** `TestMetricsAreNotServedThroughThePublicAddress`.
