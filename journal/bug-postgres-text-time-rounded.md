# PostgreSQL rounded a text time into the next day

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `due:2024-03-01` missed `2024-03-01T23:59:59.9999999Z`.
- **Cause:** The cast rounds to microseconds.
- **Fix:** The fraction is cut before the cast. This stays open for the field `time`: its keys would change, and a stored bookmark among such ties would skip the rest of them.
- **Cost:** One more expression for each such value.
- **Test:** `TestTextTimeIsNotRoundedIntoTheNextDay`; `TestSortedTextTimeIsNotRoundedIntoTheNextDay` is expected to fail
