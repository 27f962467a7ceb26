# A native source that sorts rows without a time last in both orders lost them

- **Found by:** the tester of the paging core; repeated on a node by an independent tester.
- **How it showed:** With inexact ranges, every order gave 280 of 300 rows, and the source was not listed. `fedsearch check` reported the fault.
- **Cause:** The protocol puts such rows first in `oldest`. Both orders start with a time, which the engine took as proof that there are none.
- **Fix:** Before the stream ends in a range, a probe reads the last row without a range. Offsets lead there directly or by a binary search, and other cursors within 10 full replies.
  If that row has no time and the first has one, the stream reads its end without a range. The walk offers no previous page after those rows. The probe moves no position of a correct source.
- **Cost:** One request at the end of a source with offsets, or a binary search after a start time or a turn. With other cursors up to 10, and none if the walk has consumed more rows than they hold.
  They run beside the comparison of the ranges. A page in a time order with trailing rows without a time takes one more.
- **Failed attempt:** A replay at the end of every such source, as for REST, delivered the rows at any depth. But it listed an unchanged, correct source as unverified when its last ties spanned two
  replies (`TestLiveTies`, seed 21002106). With four correct sources of 50,000 rows, a walk for `zebra` took 25 pages, 16 of them empty, and 42 s instead of 9 pages and 4 s. A count took 17 s instead of 2.
- **Open:** A longer source without offsets, a tight quota, and a gateway. Such a source and a correct one agree on every range and on every request that ends before the last timed row,
  and an `inexact` field must not be sent under `NOT`. Only a second read of the whole source tells them apart.
- **Tests:** `TestNativeSourceWithNullsLastInBothOrdersLosesNoRow`, `TestUndeclaredTailFollowsAStartTime`, `TestRandomTurnsKeepAnUndeclaredTail`.
  The last case of `TestUndeclaredTailAfterTenRepliesIsDelivered` is expected to fail.
