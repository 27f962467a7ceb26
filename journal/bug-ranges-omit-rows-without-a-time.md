# Rows without a time among the others were lost if ranges omit them

- **Found by:** the project's own review.
- **How it showed:** A resume by range never saw them.
- **Cause:** The engine looked for such rows only at the end of the source.
- **Fix:** If the source applies `NOT` and both bounds, a probe asks for the rows on neither side of an ordinary time. The first version asked with the year 0, which refused healthy sources that cannot parse it (`TestProbesForRowsWithoutATimeUseOrdinaryYears`). They come last, with the mark if a reply without a range may have held them.
- **Cost:** One more request for each such source and walk, and up to three if it has rows without a time.
- **Without that filter:** The first such row in a reply without a range is sought in a range, which takes one request. If it is absent, the stream follows its cursors from there on. If the position has passed it, the page is refused.
- **Open:** Only a read of the whole source without a range shows a later row. That is done anyway at the end of a REST source with opaque cursors. For the others it would double every walk, so it was not built.
- **Test:** `TestRowsThatExactRangesOmitEndTheirSource`, `TestRowsThatInexactRangesOmitAreDelivered`, `TestRowThatARangeHasOmittedIsReported`. `TestRowThatInexactRangesOmitAfterTheFirstPageIsDelivered` is expected to fail.
