# An arrival between two probes put leading rows on a previous page

- **Found by:** seeds 96001699 and 96006403 of `TestNavigationAcrossConcurrentChanges`.
- **How it showed:** A source that ignores ranges gave its rows without a time out of order, unmarked.
- **Cause:** The first rows of the stream and of the range differed because a row had arrived in between, so the range seemed to select these rows by a hidden time.
- **Fix:** The first row is read again, and the reply too if that row has changed.
- **Cost:** One request, if a range starts with a row without a time in a source that others lead.
- **Test:** Those seeds
