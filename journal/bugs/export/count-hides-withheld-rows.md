# A count hid a refused folder or mailbox

Found by independent tests of exports and of the guide for a matter. A count said `complete`, and the row of the refused folder was an unexplained hit of every term.

Cause: the summary that a count keeps of a row did not say that its content was withheld.

Fix: the summary has that mark, and the tally counts it by source and by term. The count is then incomplete and has a notice. The row stays in the figures, so that
a count still equals its search and its export; `withheld_count` says how many to subtract.

Cost: a checkpoint gains two bits, or more with such rows. One of 0.7.0 starts again if it is a term report or has rows of a source that can withhold content.

Test: `TestCountNamesWithheldRowsFromEveryCheckpoint`.
