# The circuit breaker of the test cluster failed a test intermittently

- **Found by:** a run of the OpenSearch tests on an overloaded machine.
- **How it showed:** `TestIrregularDocuments/SourceFiltering` got `429 circuit_breaking_exception` after it had indexed a document of 34 MiB.
  Six more runs passed.
- **Cause:** The parent circuit breaker measures the used heap, which includes uncollected copies of that document. It reported 491 of 512 MiB,
  while requests held 258 bytes.
- **Fix:** Test clusters set `indices.breaker.total.use_real_memory: false`, so the breaker counts only reserved bytes. The cluster of this
  test also has a heap of 2 GiB. The documents and the assertions are unchanged.
- **Cost:** 1.5 GiB more memory during that test.
- **Test:** `TestIrregularDocuments`.
