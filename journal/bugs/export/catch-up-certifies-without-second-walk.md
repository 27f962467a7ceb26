# A catch-up certified sources that it had not checked

Found by an independent test of exports. The second walk ended with no sign if the query named a field of a source outside it, if a source answered 401 or was dropped, or above about 70 sources.
A pass that began while a gateway was down missed its new scope. All said `complete`.

Cause: the command and the Go client each took most errors for "this order is unavailable", and a source counted as checked unless something said otherwise.

Fix: both call `ledger.SecondWalk.Run`, and `FinishPass` alone decides: a source is checked only if each walk that it needs has ended. A refused group of sources is halved, or joined by dropped
sources that have the missing fields. Selecting all sources of the search would not fit in a token. The scopes of the stream apply before the pass is decided.

A source whose cursors stop at a result cap has no second access path, and stays checked. That is recognized by the text of its failure.

Tests: `TestSecondWalkReadsAnyNumberOfSourcesWithTheFieldsOfAllAcrossOutages`, `TestSourceWhoseSecondWalkDidNotEndIsUnchecked`, `TestCatchUpComparesByAScopeThatOnlyItsStreamStates`.
