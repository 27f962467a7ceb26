# Marks ended at a row that preceded the repeats

- **Found by:** `TestChangesBeforeMostRequests` on a new seed.
- **How it showed:** Rows were inserted into an unordered source with offsets and rising ids during a replay. A consumed row then came again without `may_repeat`.
- **Cause:** The replay moved the position back, and chose the row at which the marks end by its index in the joined replies. The insertion had shifted the
  later reply to earlier rows. That reply began with a new row, so it was not seen to lead back, and the chosen row preceded those that came again.
- **Fix:** If the joined replies hold a row twice, the marks keep their count.
- **Cost:** Up to 1,000 more marked rows in that case.
- **Test:** `TestChangesBeforeMostRequests`, seed 2200617.
