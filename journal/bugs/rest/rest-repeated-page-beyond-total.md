# An API that repeats its last page failed a walk

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** A walk of an unchanged source with page numbers ended with `cursor_loop`.
- **Cause:** The engine's bisection probed beyond the end, and the connector returned the repeated rows although the exact total excluded them.
- **Fix:** A page beyond the total counts as empty if it has the ids of the last or the first page.
- **Cost:** Up to two requests for each such page.
- **Test:** `TestRepeatedPageBeyondTheTotalIsEmpty`.
