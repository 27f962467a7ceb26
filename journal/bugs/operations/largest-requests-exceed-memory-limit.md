# The largest requests over 1,000 sources exceeded `memory_limit`, or got 503 for ever

- **Found by:** [the test of the stated limits](../../../docs/internals/testing.md#stated-limits), on real processes with the default of 512 MiB.
- **Test:** `TestLargestRequestsStayWithinMemoryLimit`, `TestLongestQueriesStayWithinMemoryLimitOnEveryRoute`, `TestLargestRowsStayWithinMemoryLimit`, `TestQueueIsBoundedByThePlansOfItsPages`,
  `TestExpressionIsSharedOnlyWhileItIsInUse`, `TestLongQueryWaitsForTheCollectorAboveTheMemoryLimit`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node took 1.5 GiB just after its start, if the first row of each source had 1 MiB. | The health probes had no account. | Four probes at a time may hold more than 64 KiB. |
| 10,000 words over sources whose text fields differ need 12 GiB. | Each set of fields binds the query, with no lease. Counts, exports and explanations also planned outside the bound on planning. | A long query takes a lease of its own before it is bound. A new one above 40% of `memory_limit` is refused with its size. |
| On a busy machine, a report of 145 words over 1,000 such sources took 524 MiB. | Its filters were bound and compiled faster than the collector freed their garbage. | Both steps wait for the collector above the runtime's limit. |
| 1,024 expressions of 2,000 instructions stayed in memory, at 190 KB each. | The cache held them after their requests. | The cache holds weak pointers, and the query's lease covers them. |
| 2,048 terms for one person took 33 s to plan. | Each term parsed the person's identifiers again. | One binding parses each identifier once. |
| A report took a node with `peers` to 1.8 GiB, and a long query took the owner to 529 MiB. | Each read carried, decoded and compiled its own copy of the filter. | A source without `limits` is read directly. For the others the copies in flight are bounded, and the owner shares one matcher. |
| A gateway took 637 MiB if its sources differed in a field that the query does not read. | It adapted the filter for each whole schema. | Sources share it if the fields that it reads are equal. |
| An export with a long pushed filter always got 503, and a gateway took 1.2 GiB. | The node leased an encoded filter for every source, and the gateway for none. | The reads of a request take turns within 4% of `memory_limit`. |
| A page with a row of 1 MiB from each source of a gateway always got 503. | Its own streams took all memory. | Beyond a tenth of `memory_limit`, the streams of a request take turns. |
| A gateway held the last row of each stream, and 1.7 MB for each reply of one row. | A reply kept the buffer of its last match, and had capacity for its whole limit. | The buffer is dropped, and the capacity follows the rows. |
| An explanation of a long query always got 503. | It repeats the filter for each source. | It is refused with its size. |
| A queued page counted 40 KiB. | The size did not follow its sources. | It counts 2 KiB more for each. |

**Cost.** A new query that needs between 40% of `memory_limit` and all of it could be served by an idle node, and is now refused. At 512 MiB that is about 150 words over 1,000 sources with three text fields that all differ,
or 2,500 words over 60 such sources. A stored token is not refused by a node. The queue of a class holds 15 pages over 1,000 sources, where it held 786.
