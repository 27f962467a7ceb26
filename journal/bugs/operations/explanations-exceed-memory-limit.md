# Explanations took a node to twice its memory limit

- **Found by:** an independent test of the overload guards.
- **Symptom:** 128 concurrent explanations of a query of 700 addresses over 60 sources took a node of 512 MiB to 849 to 1,037 MiB.
- **Cause:** An explanation formats the filter of every source, and had no lease.
- **Fix:** It is admitted with an estimate, grows its lease to four times the text, and holds it until the response is written.
  The same load peaked at 463 MiB.
- **Cost:** The excess gets 503: 241 of 256 requests in that run, whose clients did not back off.
- **Test:** `TestExplanationsOfALongQueryLeaseTheirMemory`.
