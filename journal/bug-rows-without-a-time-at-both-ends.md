# A walk lost its last rows without a time if its first row had none

- **Found by:** the tester of the paging core, in recorded walks over native sources that sort some rows by a time that they do not send.
- **How it showed:** An unchanged source of 300 rows gave 280 in `newest`. Every page was complete, and none listed the source as unverified. The other orders had the same fault.
- **Cause:** Leading rows without a time were taken as proof that no such rows end the stream. The walk therefore ended with its last range, which omits them.
- **Fix:** If a stream starts with such rows, the reader asks for the first row of the opposite order. If that is another row without a time, the source is read without ranges.
- **Cost:** One more round trip for the first rows of a source that starts without a time. A walk that has already consumed a row of it, or has a start time, does not make this check.
- **Test:** `TestRowsWithoutATimeAtBothEndsAreDelivered`.
