# The native of a withheld ticket held a comment that nobody had reviewed

Found by an independent test of exports. While a source refused the comments of a tagged ticket but served its original, the production had that original with a later comment. It was incomplete only for the withheld row.

Cause: a withheld field is not compared with the review, and the original was saved all the same.

Fix: the original is left out until a rerun can compare the record. A row that was withheld in the review too keeps its original.

Test: `TestReviewSavesNoOriginalWhoseRecordItCannotCompare`.
