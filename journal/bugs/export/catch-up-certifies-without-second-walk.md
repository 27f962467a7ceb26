# A catch-up certified sources that it had not checked

Found by an independent test of exports. The second walk ended with no sign if the query named a field of a source outside it, if a source answered 401 or was dropped, or above about 70 sources.
A pass that began while a gateway was down missed its new scope. All said `complete`.

Cause: the command and the Go client each took most errors for "this order is unavailable", and a source counted as checked unless something said otherwise.

Fix: both call `ledger.SecondWalk.Run`, and `FinishPass` alone decides: a source is checked only if each walk that it needs has ended. A refused group of sources is halved, or joined by dropped
sources that have the missing fields. Selecting all sources of the search would not fit in a token. The scopes of the stream apply before the pass is decided.

A later test found that a second walk can stop at a result cap with no error, before the rows that a false `null_keys` hides. A walk that gives fewer rows than the first, or that fails with the text of a result cap,
is therefore repeated in the opposite order, at the cost of one more walk to the cap. The source then stays checked: if it sorts such rows last in both orders, no request reaches them. 
A silent cap goes unnoticed if all other matches precede it, as the expected failure `TestSecondWalkNoticesASilentResultCapAfterAllOtherMatches` shows. The client cannot tell that walk from a
healthy one, so the remaining fix is a walk in the opposite order for every source that is read by ranges, in every catch-up. It has not been tried.

Tests: `TestSecondWalkThatEndsAtAResultCapIsRepeatedInTheOppositeOrder`, `TestSecondWalkReadsAnyNumberOfSourcesWithTheFieldsOfAllAcrossOutages`, `TestSourceWhoseSecondWalkDidNotEndIsUnchecked`, `TestCatchUpComparesByAScopeThatOnlyItsStreamStates`.
