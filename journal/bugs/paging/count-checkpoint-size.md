# A count's checkpoint exceeded 4,000 characters

- **Found by:** the project's review of its limits.
- **How it showed:** Over 60 unordered sources, the token was full before the counts were appended.
- **Cause:** The token filled its space with optional detail, without regard to the tally.
- **Fix:** The token leaves space for the tally, unless a source would lose its cursor or its guards for that. That case stays open: the counts of an unbounded number of months cannot fit in a bounded token.
- **Cost:** Shorter histories in a checkpoint, and two more encodings for each.
- **Test:** `TestCountCheckpointOfSixtySourcesFitsInAToken`; `TestCountCheckpointOfCenturiesFitsInAToken` is expected to fail
- **Proof:** A resumed count does not read the consumed rows again, so two checkpoints with different sets of months must differ. Times span 120,000 months, which gives 2^120,000 sets, and
  4,000 characters of base64 give 2^24,000 checkpoints. Exact counts in 2,400 months exceed that too, from 1,024 possible values each. A longer checkpoint is accepted and gives the right count.
