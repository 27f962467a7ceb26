# A list of 20 terms timed out on OpenSearch (in part)

- **Found by:** an independent test of connectors.
- **How it showed:** On 300,000 tickets and a busy machine, 20 numbers, 20 UUIDs or 31 words gave `timeout`, where dfc307c took 0.3 to 2 s.
- **Cause:** The search for words that a zero-width space has split scanned the term dictionary 32 times in each request.
- **Fix:** Only words that common terms cover get those scans, and at most 12 in all. A request takes about half as long, and the three searches end, after 36, 2 and 51 s. The index keeps no trace of such a space, so the fragments must still be searched.
- **Cost:** 15 to 40% more documents reach the engine for a list.
- **Test:** `TestListOfNumbersScansTheTermDictionaryFewTimes`; `TestListOfNumbersTakesFewExpressions` is expected to fail.
