# A cut original passed for the whole behind a proxy

Found by an independent test of exports: a node was killed during a download behind a proxy that speaks HTTP/1.0, and the export
saved 2 MiB of a 5 MB mail as complete.

Cause: for an original of unknown length, only the missing last chunk showed a cut, and HTTP/1.0 has no chunks.

Fix: for a request in HTTP/1.0, a node or a gateway reads such an original twice and announces its length. Otherwise a node wraps it
in gzip for a client that accepts that, whose trailer no proxy restores. Cost: the second read.

Tests: `TestOriginalOfUnknownLengthHasAContentLengthOverHTTP10`, `TestClientDetectsACutOriginalBehindAProxyThatHidesIt`,
`TestOriginalOfUnknownLengthIsMeasuredForHTTP10`.
