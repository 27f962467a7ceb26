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

// getOpenEnd returns the position after the last row of batches, which end a stream, as if more rows could follow. tail is
// what was known before batches, since rows without a key may arrive too.
func getOpenEnd(batches []*position.Batch, tail position.Tail) position.Position {
	// A stream that has looked for rows without a key stands after every key, so also after the rows that will arrive.
	last := len(batches) - 1
	for last > 0 && batches[last].CountRows() == 0 && batches[last].Start.Key == position.LastKey {
		last--
	}
	batch := batches[last]
	end := batch.Simplify(batch.ConsumeRows(batch.Start, batch.CountRows()))
	if batch.Rules.HasKey && end.Key.HasValue() {
		end.Tail = tail
	}
	return end
}

func isLastBatch(batch *position.Batch) bool { return batch.End.AtEnd }

// hasLooseRange reports whether the source of batch was seen to return many rows outside a range.
func hasLooseRange(batch *position.Batch) bool {
	return batch.Start.Estimates.IsRangeLoose || batch.End.Estimates.IsRangeLoose
}
