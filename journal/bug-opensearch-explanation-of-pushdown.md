# `/v1/explain` shows an OpenSearch condition as pushed that is not

- **Found by:** the list of known bugs.
- **How it showed:** `pushed_filter` held `body:zebra` for a field with the analyzer `english`, on which the connector sends no query.
- **Cause:** The explanation is computed from the plan, which does not read the mappings.
- **Fix:** Open, and not attempted in code. It needs a request to the cluster in each explanation, also through an owner or a gateway. The rows and `engine_filter` are right.
- **Cost:** None.
- **Test:** `TestExplanationOmitsAConditionThatIsNotPushed` is expected to fail
