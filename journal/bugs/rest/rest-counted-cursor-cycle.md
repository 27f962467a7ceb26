# A REST cycle with empty replies and a total was never refused

- **Found:** An independent test of the paging core. 500 empty pages passed.
- **Cause:** The engine identified an empty reply by its cursor, and a cursor that counts rows differs in each lap.
- **Fix:** The engine's test for a cycle does not depend on that cursor. Passing the empty replies inside the connector was tried first, and
  was not enough behind a gateway.
- **Test:** `TestCycleWithEmptyRepliesAndATotalIsRefused`.
