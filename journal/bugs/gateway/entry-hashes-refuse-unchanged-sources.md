# The hashes in a gateway's entry refused sources that had not changed

- **Found by:** an independent test of [the check of unread sources](change-before-first-read-goes-unnoticed.md), against the binary of 0.7.0.
- **Symptom:** `source_reconfigured` in three cases. A new search under an entry of 0.7.0 failed on its second page if a field had `markup: false`. A stored search with a catalog
  failed behind nested gateways once the entries were printed again. An added order refused every unread source, and with an alias on the node or with nested gateways so did any added constant or alias.
- **Cause:** `upstream.settings` changed its meaning without saying so. One hash covered the time orders too, and an outer gateway or a node's alias hashed the whole text.
- **Fix:** The settings start with exactly what 0.7.0 prints, and a second part adds one hash for all streams, one for time orders, and one for each field. An outer gateway and an alias combine them key by key.
  Under an entry without the second part, a search is guarded as in 0.7.0.
- **Cost:** About 10 bytes more in each entry, and as much for each field with settings in an outer gateway's.
- **Test:** `TestPrintedSettingsStartWithThoseOfTheEarlierRelease`, `TestSearchUnderAnEntryOfTheEarlierReleaseContinues`, `TestSafeChangeAtAGatewayRefusesNoUnreadSource`.
