# Indexes with different default pipelines lost rows that the cluster shows

- **Found by:** an independent test of the fix for [default pipelines](default-pipeline-ends-walk.md).
- **How it showed:** For a pattern over three indexes, the cluster and the previous release gave 360 rows. A new search gave 230 and a stored bookmark 240, with no sign.
- **Cause:** Each index kept its own `filter_query`, but the cluster runs no pipeline if the defaults of the searched indexes differ.
- **Fix:** No filter is applied in that case.
- **Test:** `TestServer/DefaultPipeline`.
