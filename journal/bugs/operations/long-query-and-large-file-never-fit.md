# A long query and a large file together got 503 for ever

- **Found by:** an independent test of the [memory leases](largest-requests-exceed-memory-limit.md). No release had it.
- **How it showed:** An idle node with `memory_limit: 128MiB` answered `overloaded` to a report of 300 terms with `sample:` over 60 directories, of which one had a text of 15 MB. It served 200 terms, and 0.7.0 served 450.
- **Cause:** The filters and the file may each take 40% of `memory_limit`, but all leases together only 55%.
- **Fix:** While the other pages hold little, the large queries do not count against the hard limit of a request that has asked for 2% at once, as for a file.
- **Cost:** Both near their bounds can exceed `memory_limit`. With 450 terms the node had 130 MiB, and a gateway, which this fix does not concern, 142 MiB. With 0.7.0 they had 134 and 136 MiB.
- **Test:** `TestLongestQueryCanReadTheLargestFileWhileOtherPagesHoldLittle`.
