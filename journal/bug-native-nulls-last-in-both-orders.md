# A native source that sorts rows without a time last in both orders loses them (open)

- **Found by:** the tester of the paging core; repeated on a node by an independent tester.
- **How it showed:** With inexact ranges, every order gave 280 of 300 rows, and the source was not listed. `fedsearch check` reported the fault.
- **Cause:** The protocol puts such rows first in `oldest`. Both orders start with a time, which the engine takes as proof that there are none.
- **Fix:** None was tried. Only a read of the source's end without a range tells it from a correct one. With opaque cursors, every correct source would be read twice.
- **Test:** `TestNativeSourceWithNullsLastInBothOrdersLosesNoRow` is expected to fail.
