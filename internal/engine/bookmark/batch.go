package bookmark

import "github.com/fedsearch/fedsearch/internal/engine/position"

// This file holds all that the package reads of a position.

// countEarlierTies returns the number of rows before batch that share the key of its first row.
func countEarlierTies(batch *position.Batch) int {
	if len(batch.Keys) == 0 || batch.Start.Key != batch.Keys[0] {
		return 0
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
