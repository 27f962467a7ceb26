# `restart_sources` ignored the start time, and revived sources that cannot sort

- **Found by:** an independent test of the paging core; the second fault while reading the code for the first.
- **How it showed:** A restarted source delivered all its rows before `start_time`. A source that the walk had left out as `unsupported_order` could be restarted.
- **Cause:** A restart always set the position to the first row.
- **Fix:** The source restarts at the earliest of the start time, the walk's position and its own. A source that cannot serve the order is refused by name.
- **Cost:** None.
- **Test:** `TestRestartedSourceStartsAtTheStartTime`, `TestSourceThatCannotServeTheOrderIsNotRestarted`
