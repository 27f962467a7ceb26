# Projection dropped rows with withheld content

- **Found by:** an independent test of the paging core.
- **How it showed:** A walk gave 12 of 20 rows and a count 10, and the first page depended on the node.
- **Cause:** The projection did not ask for `unsearched_fields`, so a possible match looked like no match.
- **Fix:** It asks for that member whenever the engine filters.
- **Cost:** One more name in the request.
- **Test:** `TestProjectionKeepsThePositionOfEveryRow`
