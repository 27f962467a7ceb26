# A walk does not pass a long run of ties that keeps changing (open)

- **Found by:** an independent test of [the check of deep runs](deep-run-of-unordered-ties.md).
- **How it shows:** A source deleted one consumed tie of 12,000 on every ninth request. The walk delivered 2,538,000 rows and was refused with `source_changed`, also once the deletions had stopped.
  `7bad3e9` ended after 86,856 rows.
- **Cause:** A run whose digest differs is delivered again and checked again. The token counts at most 255 such restarts. `7bad3e9` omitted the check after 100,000 repeated rows.
- **Fix:** None was built. A count and a digest cannot tell a deletion from a deletion beside a tie that moved before the position. Any bound on the checks restores the loss of that tie,
  which is worse than marked repeats and a refusal. Without the bound on restarts, an export of such a source would grow without end.
- **Cost:** None.
- **Test:** The second case of `TestWalkPassesALongRunThatChangesDuringEveryPass` is expected to fail.
