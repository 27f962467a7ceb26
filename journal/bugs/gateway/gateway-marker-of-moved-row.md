# A gateway's progress marker had the time of another version of its row

- **Found by:** the REST model, in 2 of 2,000 counts. Seed 334 reproduced it.
- **Symptom:** a count or an export of a changing source failed with `invalid_response`, for a row out of order. A marker with a later
  time at the end of a reply could also have moved the position past unread rows.
- **Cause:** the gateway stored each marker by the hash of its id. If a later request of the same reply showed the row with an edited
  time, that version replaced the one that the stream had consumed.
- **Fix:** markers are stored by id and key.
- **Cost:** none.
- **Test:** `TestMarkerHasTheKeyWithWhichItsRowWasConsumed`, `TestRESTCountAcrossChanges/334`.
