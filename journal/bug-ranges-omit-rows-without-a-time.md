# Rows without a time among the others were lost if ranges omit them

- **Found by:** the project's own review.
- **How it showed:** A resume by range never saw them.
- **Cause:** The engine looked for such rows only at the end of the source.
- **Fix:** If the source applies `NOT` and both bounds, a probe asks for the rows on neither side of an ordinary time. The first version asked with the year 0, which refused healthy sources that cannot parse it (`TestProbesForRowsWithoutATimeUseOrdinaryYears`). They come last, with the mark if a reply without a range may have held them.
- **Cost:** One more request for each such source and walk, and up to three if it has rows without a time.
- **Test:** `TestRowsThatExactRangesOmitEndTheirSource`. `TestRowsThatInexactRangesOmitAreDelivered` is expected to fail: without that filter, only a read of the whole source shows them, and the token cannot say which were consumed.
