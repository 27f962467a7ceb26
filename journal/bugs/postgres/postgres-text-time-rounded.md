# PostgreSQL rounded a text time into the next day

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `due:2024-03-01` missed `2024-03-01T23:59:59.9999999Z`.
- **Cause:** The cast rounds to microseconds.
- **Fix:** The fraction is cut before the cast. For the field `time` that changes the keys, so a stored token keeps the rounding, and a new one records the rule for the source.
- **Cost:** One more expression for each such value.
- **Test:** `TestTextTimeIsNotRoundedIntoTheNextDay`, `TestSortedTextTimeIsNotRoundedIntoTheNextDay`, `TestWalkKeepsOneRuleForTheFractionOfATextTime`, `TestStartTimeDoesNotRoundATextTime`
