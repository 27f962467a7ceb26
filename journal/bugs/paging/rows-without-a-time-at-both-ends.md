# A walk lost its last rows without a time if its first row had none

- **Found by:** the tester of the paging core, in recorded walks over native sources that sort some rows by a time that they do not send.
- **How it showed:** An unchanged source of 300 rows gave 280 in `newest`. Every page was complete, and none listed the source as unverified. The other orders had the same fault.
- **Cause:** Leading rows without a time were taken as proof that no such rows end the stream. The walk therefore ended with its last range, which omits them.
- **Fix:** If a stream starts with such rows, the reader asks for the first row of the opposite order. If that is another row without a time, the source is read without ranges.
- **Cost:** One more round trip for the first rows of a source that starts without a time. A walk that has already consumed a row of it, or has a start time, does not make this check.
- **Test:** `TestRowsWithoutATimeAtBothEndsAreDelivered`.

## A token without the cursor
An independent tester of the fix got 2,392 of 2,400 rows from 8 such sources with cursors of 900 bytes. A position without its cursor resumes by a range. At the
end of that range the stream now asks for the first row of the opposite order again, and reads its end without a range if that row has no time. This costs one
request for a source with loose ranges and leading rows without a time. `TestRowsWithoutATimeAtBothEndsAreDeliveredWithoutStoredCursors` shows it.

## Still open
A start time, a turn and a position of minimal detail have no record of the leading rows. Taking the tail as present whenever the two orders start with
different rows was tried in `oldest`. The tail filter of exact ranges then repeated the leading rows unmarked, so it was kept only for sources without
that filter (`TestRowsWithoutATimeAtBothEndsFollowAStartTimeWithInexactRanges`).
`TestRowsWithoutATimeAtBothEndsAreDeliveredOnceAfterATurn` is expected to fail.
