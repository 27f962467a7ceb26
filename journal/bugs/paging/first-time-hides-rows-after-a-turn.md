# The first time of a source hid its other rows after Previous

- **Found by:** an independent tester of the paging core, in random short walks; repeated on a node.
- **How it showed:** In `newest`, no row of a REST source had a time, so they waited at the end of the walk. A row with a time arrived, which the source sorts
  after them. After Previous and Next the other rows never came, and no page had a sign.
- **Cause:** A turn puts every source at the watermark. The rows now lead their source, which is before that position.
- **Fix:** A `previous_page_token` records such a source in a further bit of an optional column, which earlier releases ignore. At its end the stream
  checks whether the rows have come to lead it, and then delivers them with `may_repeat`. If they have not, the record spares them a false mark.
- **Cost:** Three more small requests for each page at the end of such a source after a turn. The record takes space in the token: with 60 sources, 20 of them
  without times, the longest query with a previous page fell from 2,212 to 2,188 random characters.
- **Tests:** `TestTurnKeepsTheRowsOfASourceThatGainsItsFirstTime`, `TestUnchangedSourceWithoutTimesIsUnmarkedAfterATurn`.

## Still open
The record needs a position that shows that the source has no time. After a start time it equals that of a source whose times all precede the start, and among
late rows it equals that of a minimal token. A record for those would repeat rows of unchanged sources. In 8,000 random walks over such a source, the two fixes
of its first time lowered the walks with a loss from 953 to 71. `TestStartTimeKeepsTheRowsOfASourceThatGainsItsFirstTime` and
`TestTurnAmongLateRowsWithoutATimeKeepsTheOthers` are expected to fail.

Consumed rows that the first time moves to the other end repeat unmarked after a turn. No fix was tried, and
`TestRowWithoutATimeIsMarkedAfterATurnAndTheFirstTimeOfItsSource` is expected to fail.
