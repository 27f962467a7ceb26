# OpenSearch comparisons dropped times that `ignore_malformed` left out

- **Found by:** an independent test of the database connectors.
- **How it showed:** A date range gave 1 of 3 documents.
- **Cause:** The query had no `_ignored` clause for times, and the row lacked the value.
- **Fix:** Both are added, the value in `unparsed_values`.
- **Cost:** Those documents cross the network in every search by time.
- **Test:** `TestIrregularDocuments/MalformedTimes`
