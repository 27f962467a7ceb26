package bookmark

import "github.com/fedsearch/fedsearch/internal/engine/position"

// This file holds all that the package reads of a position.

// unknownTieCount stands for the ties of a position that has never read them, as where a walk turned around. No read skips so many.
const unknownTieCount = 1 << 30

// countEarlierTies returns the number of rows before batch that share the key of its first row.
func countEarlierTies(batch *position.Batch) int {
	if len(batch.Keys) == 0 || batch.Start.Key != batch.Keys[0] {
		return 0
	}
	if batch.Start.TieCount > 1 && batch.Start.TieDigest == position.UnknownDigest {
		return unknownTieCount
	}
	return int(batch.Start.TieCount)
}

// getOpenEnd returns the position after the last row of batch, as if more rows could follow.
func getOpenEnd(batch *position.Batch) position.Position {
	return batch.Simplify(batch.ConsumeRows(batch.Start, batch.CountRows()))
}

func isLastBatch(batch *position.Batch) bool { return batch.End.AtEnd }

// hasLooseRange reports whether the source of batch was seen to return many rows outside a range.
func hasLooseRange(batch *position.Batch) bool {
	return batch.Start.Estimates.IsRangeLoose || batch.End.Estimates.IsRangeLoose
}
