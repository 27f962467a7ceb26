# A loop was refused as a change, and a change as a loop

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** A source whose cursors lead back only at some limits got `source_changed`, which clients retry in vain. A changing unordered source got `cursor_loop`, which they do not retry.
- **Cause:** The last refusal looked for a cycle only at the greatest limit. After a row had come twice, one further repeat counted as a cycle, although one insertion before a hidden offset explains it.
  And a join whose rows got later times between two reads counted as reproduced, because the fresh reads compared only ids.
- **Fix:** Four attempts in a row with equal replies show a faulty cursor, since no row has moved. A suspected cycle must bring rows back in three consecutive lookaheads. A reproduced join has the same keys too.
- **Cost:** A real cycle is read for two more laps before it is refused.
- **Test:** The seeds 7710298, 7730118 and 8813739 of `TestRandomLongCycleBeforeThePositionRepeatsNoRow`, and 7710016 of `TestChangesInDeferredSources`, and `TestRowsEditedWithinAPageAreNoCursorLoop`.
