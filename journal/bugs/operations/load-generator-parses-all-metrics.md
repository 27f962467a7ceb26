# The first load generator delayed its own pages by parsing every node's metrics

- **Found by:** the runs of [the fourth table](../../decisions/where-the-time-goes.md#the-fourth-table).
- **How it showed:** With 200 nodes and 1,000 sources, the pages of shard 0 had a p99 of 2.6 and 3.1 s, and those of the other shards 380 to 470 ms.
- **Cause:** That shard reads two figures of each node's process every 10 s, and parsed the series of every source to get them.
- **Fix:** It parses only the lines of the process. A reply with 20,000 series took 340,000 allocations, and now takes fewer than it has lines. The run on 200 nodes was not repeated.
- **Test:** `TestScrapeDoesNotParseTheSeriesOfSources`.
