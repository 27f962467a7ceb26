# Arrivals among a few ordered ties were refused as a change of their order

- **Found by:** a comparison of random REST APIs with 62fbb870.
- **How it showed:** In `newest`, rows that kept arriving with the time of the position refused the page with `source_changed` and the advice to sort by id, which the source did.
- **Cause:** After the second restart of a run, a second read was compared with the first index by index, and an insertion shifts every index.
- **Fix:** That comparison is made only for ties that have no declared order, or have broken it.
- **Test:** `TestArrivalsInAShortRunOfOrderedTiesAreNoChangeOfTheirOrder`.
