# One large report gave 503 to every search with a list of words

- **Found by:** an independent test of the [memory leases](largest-requests-exceed-memory-limit.md). No release had it.
- **How it showed:** While a report of 1,000 terms with `sample:` ran over 60 sources, each search for 200 words got `overloaded`. The node had 203 of 512 MiB.
- **Cause:** The report's lease of 82 MiB exceeded the 14% that all long queries shared, and it lasts as long as the report.
- **Fix:** A query above an eighth of that share has a class of its own, in which several may hold 28%, or a single one 40%. A shorter query may also use the reserve of light accounts.
- **Cost:** The two classes together can leave the pages little more than that reserve. The limiter's metrics have the class `large_query`.
- **Test:** `TestLongestQueryLeavesSpaceForItsPageAndForShorterQueries`, `TestLargeQueriesShareTheirClass`.
