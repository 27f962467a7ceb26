# A change of the only consumed row refused an unordered source

- **Found by:** a comparison of the histories of `workloads/live.yaml`, in which unordered sources were refused up to twice as often as on d9fd47e2.
- **How it showed:** With `--seed 4242`, `source_changed` named a source 980 times in 11,148 resumes, and 664 times in 11,017 on d9fd47e2. Of these, 328 and 15 were positions after row 1.
  A test of the fix also lost 95 unchanged rows, when that row moved ahead and its successors were deleted.
- **Cause:** A source's first turn ends at its first match, so many tokens hold such a position, and retention deletes that row first. It has no predecessor, so no rule found the position without it, and none noticed its move.
- **Fix:** Such a position moves back to the first row, and only its anchor gets `may_repeat`. No other row can come again. The same run then had 928 in 14,928 resumes: 6.2 for 100 resumes, against 8.8 before and 6.0 on d9fd47e2.
  Each figure is one run on 8 cores of a busy machine.
- **Still refused:** A position after more rows whose anchor and neighbors are gone. `restart_sources` continues it.
- **Test:** `TestChangeOfTheOnlyConsumedRowRefusesNoUnorderedSource`.
