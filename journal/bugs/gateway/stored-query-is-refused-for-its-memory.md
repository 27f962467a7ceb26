# A gateway refused a token of 0.7.0 for the memory of its query

- **Found by:** an independent test of the [memory leases](../operations/largest-requests-exceed-memory-limit.md). No release had it.
- **How it showed:** A search for 105 wildcards over 60 sources whose text fields differ began with 0.7.0. After the upgrade, a gateway with `memory_limit: 64MiB` answered its export with 413.
- **Cause:** A node refuses only a new query above 40% of `memory_limit`, but a gateway refused every one.
- **Fix:** A gateway does not refuse a query in the grammar of 0.7.0 or an earlier one.
- **Cost:** Such a query can take a small gateway above its limit, as it did with 0.7.0.
- **Test:** `TestOnlyAQueryOfThisReleaseIsRefusedForItsMemory`.
