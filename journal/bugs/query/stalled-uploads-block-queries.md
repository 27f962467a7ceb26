# One user's stalled uploads refused everyone's long queries

- **Found by:** an independent test of access control.
- **Symptom:** With 16 uploads stalled after 9 KB, another user's query of 10 KB got 503 for 30 s.
- **Cause:** One caller could hold all 16 slots for large bodies.
- **Fix:** Eight further slots are reserved for callers that hold none.
- **Cost:** Up to 8 more bodies of 1 MiB in memory.
- **Test:** `TestStalledUploadsRefuseOnlyTheirOwnCaller`.
