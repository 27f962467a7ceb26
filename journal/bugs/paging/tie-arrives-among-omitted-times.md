# A row that arrived among omitted times hid those before it

- **Found by:** a new seed of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** A source ends with rows whose times it leaves out, and the walk is among them. A row that ties with the last readable time arrived further on, and the unread rows before it were lost.
- **Cause:** The position left the tail only if such a value was in the reply of the anchor, or directly after it.
- **Fix:** It also does so if the probe beyond that reply finds the value, or if the anchor was deleted and its search has met a row that infers that time.
- **Cost:** One more probe in that case. The consumed rows with that time come again, marked.
- **Tests:** `TestTieThatArrivesAmongOmittedTimesHidesNone`, `TestInsertionsAmongOmittedTimesLoseNoRow`
