# Consumed rows that moved forward together hid the rows that they passed

- **Found by:** the engine's fuzzers.
- **How it showed:** 20 unchanged rows never came.
- **Cause:** The move looked like an insertion before them.
- **Fix:** Each request reads one row beyond the anchor. If the anchor has moved forward and left that row behind, the position moves back to it, within the limits in [journal/bugs/paging/chance-match-of-the-successor.md](chance-match-of-the-successor.md).
- **Cost:** One row for each request to an unordered source with opaque cursors: 2.20 instead of at most 2.11 rows for each row needed in `TestPageCost`, and 8.14 instead of at most 8.1 in `newest`.
- **Test:** `TestLastRowsOfAnUnorderedSourceThatMoveTogetherHideNone`. For shuffles, see journal/bugs/paging/shuffle-around-an-unordered-position.md.
