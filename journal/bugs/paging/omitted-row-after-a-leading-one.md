# A row that exact ranges omit is lost if another row without a time leads the source (open)

- **Found by:** a developer, with random deletions in a source whose exact ranges omit rows. It was not repeated on a node.
- **How it showed:** Of 60 rows, rows 0 and 40 had no time. Pages of 5 gave 59 rows in `oldest` and in `interleave`. Deletions that make such a row the first have the same effect.
- **Cause:** The filter of the tail would select the leading rows again, so the stream does not use it. The checks for inexact ranges do not run for a source that has that filter.
- **Fix:** None was tried.
- **Test:** `TestRowThatExactRangesOmitAfterALeadingOneIsDelivered` is expected to fail.
