# An exact number of hits ignored the aliases and participants of an entry

- **Found by:** an independent test of the gateways.
- **Symptom:** `/v1/explain` gave 20 exact hits for 60 rows.
- **Cause:** A count had its own path, which sent neither the entry's additions nor the pinned fields.
- **Fix:** A count is sent and defined as any other stream is.
- **Cost:** None.
- **Test:** `TestEveryRouteGivesTheSameAnswers`.
