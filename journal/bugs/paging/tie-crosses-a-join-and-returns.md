# A tie that crossed the join of two replies and returned was lost

- **Found by:** a new seed of `TestRESTExportAcrossChanges`, 2300000, in 3 of 40 runs.
- **How it showed:** An export lacked an unchanged row of a source whose ties have no order.
- **Cause:** A shift put the row before the later reply, which started with one of its ties. The ties were then reordered and the shift undone.
  The second read of that reply compared only its first row, which was the same.
- **Fix:** For ties in no order, `isReplyCurrent` compares the first run of ties and the row after it.
- **Cost:** That second read asks for a whole reply instead of one row.
- **Test:** `TestTieThatCrossesAJoinAndReturnsIsDelivered`.
