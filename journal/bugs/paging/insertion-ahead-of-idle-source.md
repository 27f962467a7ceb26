# A row inserted ahead of the reader was hidden in a source without deliveries

- **Found by:** an independent test of the paging core.
- **How it showed:** In `oldest`, a row at 300 s never came although it was inserted while the reader stood at 10 s.
- **Cause:** Such a source is not read until the walk reaches its stored bound, and then every row before the current watermark counted as behind.
- **Fix:** The token keeps the watermark of the first page while a source has consumed no row. Only rows before it are behind; others come, marked `late` if need be.
- **Cost:** One key in the token of a time order.
- **Test:** `TestRowInsertedAheadInASourceWithoutDeliveriesAppears`, and `TestRowInsertedAfterAFirstPageWithoutTimesAppears` for a case that the first fix missed
