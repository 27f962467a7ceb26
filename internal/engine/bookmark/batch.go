package bookmark

import (
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// moveToOpenEnd moves state past batches, which end a stream, as if more rows could follow.
func moveToOpenEnd(state *merge.SourceState, batches []*iterator.Batch) {
	state.RowCount -= int64(state.RescanCount)
	state.RescanCount = 0
	for _, batch := range batches {
		before := *state
		state.ConsumeBatch(batch)
		// A stream that has looked for rows without a key stands after every key, so also after the rows that will arrive.
		if batch.RowCount == 0 && state.Continuation.Key == iterator.LastKey {
			*state = before
		}
	}
	state.AtEnd = false
}
