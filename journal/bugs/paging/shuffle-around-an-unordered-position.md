# A shuffle around an unordered position lost or repeated rows

- **Found by:** the engine's fuzzers, run without their allowances.
- **How it showed:** Up to 20 rows changed their order. Unread ones never came, or consumed ones came again without `may_repeat`.
- **Cause:** The position moved back to the successor and took the row before it for consumed, although that row had moved too. The last resort did the
  same with the first row of the source. An anchor at or before its expected index was accepted whatever its neighbors were.
- **Fix:** The position moves back to the last run of the history before the successor, or else by 24 rows. An anchor that is followed by another row
  is compared with at least 12 rows before it, and is accepted at a smaller index only if deletions explain those.
- **Cost:** A deleted successor, or an insertion directly after the anchor, starts a replay, from the first row if the cursors are opaque.
- **Open, with no fix:** a row that crosses the position while the anchor `A` keeps its successor `S`. One history is `… A S … U …`, and the other lacks `U`,
  which lies beyond every row that was read for the page. Both give the same token. Both then become `… U A S …`, by a move and by an insertion, and answer
  every request alike. `U` must come in the first. To deliver it in both, each page would have to read all consumed rows again, and either repeat them
  after every insertion or name them, which takes about 2n bits for n of 2n rows. The same bound applies to a mark on a consumed row that moves ahead.
- **Test:** `TestShuffleAroundAnUnorderedPosition`, and `TestShuffleThatSeparatesAnchorAndSuccessorHidesNoRow` for the permutations of five rows.
  `TestShuffleThatKeepsTheSuccessorHidesNoRow` is expected to fail.
