# The Go iterators omitted a source with no error

Found by an independent test of the Go client. With `AllowIncomplete` and a time order, `IterateRows` ended without the rows of a source that cannot sort, and without an error.

Cause: the iteration ended at a page without a token, whatever its `UnavailableSources`.

Fix: a last page that lists a source which was not dropped is followed by `source_failed`, also in `IteratePages`.

Test: `TestIterationFailsIfItsLastPageLacksASource`.
