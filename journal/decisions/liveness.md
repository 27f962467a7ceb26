# Every bookmark of a source at rest continues

A refusal must end once its cause has. Three rules replace a special case for each way in which it did not.

| Rule | Options that lost |
| --- | --- |
| A position with a key that the same rows defeat twice gives up its ties, and reads on with marks. | A rule for each disagreement between two windows: the test of liveness found two more after the first was fixed. Applying it to every repeated miss turned 2% of the random cycles into marked repeats, so it needs the row at which a search has ended. |
| A page without a row ends only where its opened token starts later than the page did. | Finer bounds need bits that a full token lacks. Keeping the continuation of the source whose turn it is helps one source, and not several with one time. |
| The first page reserves the least continuation of each source that a gateway scans. | Restarting such a source at a key fits any number of them, but loses a row without a time whose neighbor is deleted. |

A row without a time is ranked by a second iterator that keeps no match. Queuing the batches of the first would need no further request, but would hold 1,000 rows of any size.
Reading the stream backward finds a short tail in one request, but cannot tell a long tail from a row in the middle.

The plan's revision of the rules shares a byte with its flags, so a payload of format 6 is valid in format 7 and a full token does not grow.
