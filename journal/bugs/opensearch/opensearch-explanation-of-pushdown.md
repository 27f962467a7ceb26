# `/v1/explain` shows an OpenSearch condition as pushed that is not

- **Found by:** the list of known bugs.
- **How it showed:** `pushed_filter` held `body:zebra` for a field with the analyzer `english`, on which the connector sends no query.
- **Cause:** The explanation is computed from the plan, which does not read the mappings.
- **Fix:** An explanation asks the connector which predicates its mappings allow.
- **Cost:** It waits up to 2 s for the mappings, if the node has no copy.
- **Test:** `TestExplanationOmitsAConditionThatIsNotPushed`
