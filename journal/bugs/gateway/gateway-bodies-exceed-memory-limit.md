# A gateway read any number of request bodies before admission

- **Found by:** an independent test of the overload guards.
- **Symptom:** 150 requests of 7 MiB took a gateway of 512 MiB to 1,400 MiB.
- **Cause:** A body was read and decoded before its request had a lease.
- **Fix:** A body of 16 KiB or more first reserves three times its decompressed size in a budget of 30% of `memory_limit`.
- **Cost:** The excess waits a second and then gets `rate_limited`.
- **Test:** `TestLargeRequestBodiesWaitForMemory`.
