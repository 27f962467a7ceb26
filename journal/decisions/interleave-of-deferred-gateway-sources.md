# The interleave of deferred sources can differ through a gateway

A search that defers sources gives turns to as many as its token has slots for, so the size of a slot decides the order of the rows. It never decides which rows come.

We compared the first page, direct and through a gateway, for 10 entries and 3 queries, with 620 sources and a catalog and with 130 sources and none. The rows differed in 1 of the 60 pairs.
That query was applied exactly by the source. A direct read knows this when it plans the walk. A node learns it only from the gateway's first batch, so it reserves
8 more bits in each slot for the rows that a match costs. With a catalog, 105 sources then took turns instead of 112.

| Option | Why it lost |
| --- | --- |
| Reserve those bits for direct sources too. | It takes about 6% of the slots from every such direct search. The slots also get only the space that the plan leaves, and the two plans can differ in length. |
| Do not reserve them behind a gateway. | The token would no longer fit by construction if the gateway does filter. |
| Ask the gateways before planning. | The first page would take a further round trip, and would depend on every site, also on those whose sources are deferred. |

The difference stays. Each order is stable by itself, and a bookmark does not survive moving a source behind a gateway, so no walk sees both.
`TestEveryRouteGivesTheSameAnswers` requires the same order with a catalog where no source is deferred.
