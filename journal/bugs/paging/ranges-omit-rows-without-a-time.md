# Rows without a time among the others were lost if ranges omit them

- **Found by:** the project's own review.
- **How it showed:** A resume by range never saw them.
- **Cause:** The engine looked for such rows only at the end of the source.
- **Fix:** If the source applies `NOT` and both bounds, a probe asks for the rows on neither side of an ordinary time. The first version asked with the year 0, which refused healthy sources that cannot parse it (`TestProbesForRowsWithoutATimeUseOrdinaryYears`). They come last, with the mark if a reply without a range may have held them.
- **Cost:** One more request for each such source and walk, and up to three if it has rows without a time.
- **Without that filter:** The first such row in a reply without a range is sought in a range, which takes one request. If it is absent, the stream follows its cursors from there on. If the position has passed it, the page is refused.
- **After the first reply:** Before such a stream ends, its first 1,000 rows or 10 replies are read without a range, and the page is refused if ranges omit one of them.
  That costs up to 10 round trips at the end of a source that was read by inexact ranges, and more with short replies: about 50 for an API that sends 20 rows of 100. It is left out under a tight quota and behind a gateway. The whole replay at the end
  of a REST source with opaque cursors ignored such a row at either end of a reply; two more reads confirm it.
- **Open:** A later row. A source with that row at index k and one without it agree on every range, and on every other request that ends before k. With opaque cursors, excluding every k
  therefore takes a second read of the whole source in each walk. The rows are refused and not delivered, because a position cannot express rows before its key.
- **Tests:** `TestRowsThatExactRangesOmitEndTheirSource`, `TestRowsThatInexactRangesOmitAreDelivered`, `TestRowThatARangeHasOmittedIsReported`, `TestRowThatInexactRangesOmitIsDeliveredOrReported`.
  `TestRowThatInexactRangesOmitAfterTheFirstPageIsDelivered` and `TestRowThatInexactRangesOmitAfterTenRepliesIsReported` are expected to fail.
