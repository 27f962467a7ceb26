# A cursor that led back beyond the history repeated rows

- **Found by:** a review of the documented limits.
- **How it showed:** With default settings, an unordered source repeated rows without the mark, for up to six laps before `cursor_loop`.
- **Cause:** Most replies start with the anchor, which checks their cursor. After a short reply, or one without a cursor inside it, the next reply
  shared no row with it, and only the history checked that join.
- **Fix:** The reader asks for both sides of such a join in one reply. If it does not get them, it reads up to 32 replies ahead. A row that comes twice
  starts the replay for a duplicate candidate. So do 32 full replies, if the position is at most 256 replies deep. A second short reply ends the
  check, since a source that often sends them would otherwise be replayed for each page.
  With fixed or short replies and a history of less than three of them, the reader reads two replies ahead, during the second reads of the join.
- **Cost:** Measured on a fake clock over 140 pages, for sources without any order. Pages of 1 or 60 sources with full replies: none, one round trip.
  3 sources with a match in 20 rows: 7 round trips at p99 instead of 5. A source that ends a reply at every 700th row: 11 instead of 3, with a median of 1.
  60 sources with fixed pages of 25: 14.3 requests a page instead of 10.9, and the same round trips.
  A healthy source of 12,000 rows, with replies of 50 that end at every 2,777th row, takes 1,315 requests instead of 789, and 27 `recovering` pages.
  Until the consumed rows or a whole lap are read, such an end answers as a long jump does.
- **Open:** A jump of over three fixed or short replies, cursors for each row, and a jump of over 32 replies that lies over 256 replies deep.
  Take a source with fixed pages and a new cursor in each reply. In one history, page n + 1 equals page k; in another, page k was a different one.
  Both answer alike until page k is read again or a whole lap is read ahead. To tell them apart without that, for every k, a token needs at least one
  bit for each consumed page, and it has 400 bits for each of 60 sources. `loop_guard: run_ahead` reads ahead, with a second cursor that 60 sources
  have no space for. The same count applies to a source that ends all replies at some row, or has a cursor for each row: no reply spans the jump, so a
  bounded token must read the consumed rows again at each such end. That is quadratic in a healthy source, and is done only within 256 replies.
- **Tried:** A replay at any depth passed the deep case of the long jump. A healthy source of 100,000 rows, with replies of 50 that end at every 2,777th row, then took
  58,406 requests instead of 6,504. Reading 16 replies ahead passed the cycle of 10 fixed pages, and took 339 requests instead of 164 for a healthy source
  among 60. A cycle of 23 pages repeated 610 rows with and without it. Both were undone.
- **Test:** `TestCycleOfAnOrderlessSourceAmongSixtyRepeatsNoRow`, `TestRandomCycleBeyondTheHistoryRepeatsNoRow`, `TestShortCycleOfFixedOrShortRepliesAmongSixtyRepeatsNoRow`.
  `TestCycleOfFixedPagesAmongSixtyRepeatsNoRow` and `TestLongJumpOfAnOrderlessSourceRepeatsNoRow` are expected to fail.
