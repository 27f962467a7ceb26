# A tie with an unreadable time was lost when it passed the consumed ties

- **Found by:** the engine's fuzzers.
- **How it showed:** The row never came. Its source was listed as unverified.
- **Cause:** At the start of its run, it takes the key of the previous run, which counts as consumed.
- **Fix:** It counts as a tie, so the run starts again, unless it preceded the run when that was entered. Once a stream has consumed such a row, its position names the
  row before the run in `Repeats.AnchorDigest`, which format 4 already defines as a consumed row. The same applies to an omitted time, across two replies, and in a gateway.
- **Cost:** Marked repeats of that run, and 24 bits for such a source. Up to four probes tell a moved row from one that leads the source or that every range returns.
- **Tests:** `TestUnreadableTimeAmongReorderedTies`, `TestSecondUnreadableTimeAmongReorderedTies`, `TestUnreadableTieBehindAGatewayThatPassesTheAnchorIsDelivered`.
  `TestRandomUnreadableTimesAmongReorderedTiesLoseNoRow` lost rows in 62 of 600 seeds while only the first such row was handled.
- **Open:** `TestUnreadableTieThatPassesAnotherOneIsDelivered` is expected to fail. After `1 u t`, where u is unreadable, the source serves `1 w u t`. An unchanged source that always
  served `1 w u t` needs no repeat. Telling them apart takes the number or the digest of all such rows before the run, and the key before them to read them again. Format 4 has no field for these.

## Attempts
Both pass the bug's test, and were discarded.

1. The unreadable rows directly before a run were added to its count and digest when it was entered, with `HasLeadingTies`. A range at the run's key omits those whose true
   time is earlier, so an unchanged source seems changed. Four fuzzers failed in 59 seeds, 38 of them with marks although nothing had changed.
2. `Repeats.EndsAtAnchor` recorded that exactly one such row preceded the run, so a second one restarted it. With two unreadable ties in every second run,
   `TestRandomUnreadableTimesAmongReorderedTiesLoseNoRow` then failed in 58 of 2,000 seeds instead of 67. One bit covers the test's case, and few of the others.
