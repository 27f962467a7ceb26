# A word with three or more tracked deletions was in no produced text

Found by an independent test of productions. The search found the word as it is displayed, and the text had neither that word nor an exception.

Cause: the other readings combined the alternatives of a word only in pairs.

Fix: they also include the word with all of its alternatives that do not split it. Other subsets of three or more are not listed, since their number is exponential.

Test: `TestProductionHasEachWordThatTheSearchReadsInAFile`.
