# Rows without a time among the others were lost if ranges omit them

- **Found by:** the project's own review.
- **How it showed:** A resume by range never saw them.
- **Cause:** The engine looked for such rows only at the end of the source.
- **Fix:** If the source applies `NOT time >= 0000-01-01`, that filter decides whether they exist. They come last, with the mark if a reply without a range may have held them.
- **Cost:** One or two more requests for a source that has rows without a time.
- **Test:** `TestRowsThatExactRangesOmitEndTheirSource`. `TestRowsThatInexactRangesOmitAreDelivered` is expected to fail: without that filter, only a read of the whole source shows them, and the token cannot say which were consumed.
