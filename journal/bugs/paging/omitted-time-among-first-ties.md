# A reordered tie with an omitted time was lost after a start time

- **Found by:** a new seed of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** A source without an order of ties moved an unread row, whose time it leaves out, before the first ties of the walk. The row never came.
- **Cause:** It was taken for a leading row, and those precede every start time.
- **Fix:** The position records whether leading rows started its first range. If none did, such a row counts as a tie once a range returns it.
- **Cost:** One request for each reply that has a row without a time directly before the first ties. A token of the previous release lacks the record, so among those ties a source that ignores ranges can give its leading rows, marked.
- **Test:** `TestOmittedTimeAmongReorderedFirstTies`
