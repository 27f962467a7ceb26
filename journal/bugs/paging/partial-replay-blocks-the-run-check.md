# A token from a partial replay was refused at the end of a long run of ties

- **Found by:** a new seed of `TestLiveTies`, which replaces the hints of its tokens. It was not shown with a hint that the engine wrote.
- **How it showed:** An unchanged source with replies of one row failed with `source_changed`.
- **Cause:** A page ended during a replay that had started inside a long run of ties in no order. The next page found the position at the end of that
  run, which takes a replay of the whole run. A token that holds a replay may not start another before a new row, so that tokens cannot go round.
- **Fix:** A partial replay that reaches the position without a cursor leading back does not count for that rule. The whole replay still does.
- **Cost:** None measured.
- **Test:** known seed 21002961 of `TestLiveTies`.
