# A gateway's hit count used the filters of token format 1

- **Found by:** the conformance suite, while lenient filters were added to OpenSearch.
- **How it showed:** A count through a gateway reached the code for format 1, whose filter omits the documents that later formats add. It was reported as exact.
- **Cause:** A count does not send `any_order`, and its absence marks a walk of format 1.
- **Fix:** The sample of a count never has that mark.
- **Cost:** None.
- **Test:** `TestPushedTermsMatchLeniently/Examples` of OpenSearch
