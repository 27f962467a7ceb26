package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// unstableReadCount is the number of equal requests, each with another order than the one before it, that refuse a
// source. An edit between two requests explains one difference.
const unstableReadCount = 3

// startsRepeats reports whether batch is the first of an unordered stream after its position was moved back from before.
func startsRepeats(before *position.Position, batch *position.Batch) bool {
	earlier, current := &before.Repeats, &batch.Start.Repeats
	isMovedBack := before.Replay.IsActive || earlier.RowCount == 0 ||
		earlier.RestartCount != current.RestartCount || earlier.AnchorDigest != current.AnchorDigest
	return batch.Rules.Class == position.Unordered && batch.CountRows() > 0 && current.RowCount > 0 && isMovedBack
}

// checkStableOrder refuses to repeat rows from start if equal requests return them in different orders. The position
// would be moved back again and again, and the walk would not end.
func (r *reader) checkStableOrder(ctx context.Context, start *position.Position) error {
	var previous []uint64
	for range unstableReadCount {
		reply, err := r.readRows(ctx, position.Checkpoint{Cursor: start.Hint.Cursor}, r.stream.Capabilities.MaxPageSize)
		if failure, isFailure := errors.AsType[*source.Error](err); isFailure && failure.Code == api.SourceCursorExpired {
			return nil // The cursor cannot be sent again, so no two requests are equal.
		}
		if err != nil || previous != nil && haveEqualOrder(previous, reply.Hashes) || reply.CountRows() == 0 {
			return err
		}
		previous = reply.Hashes
	}
	return source.Errorf(api.SourceChanged, "equal requests return the rows after row %d in different orders; "+
		"sort the source by a unique key, such as its id", start.RowCount)
}

// haveEqualOrder reports whether the hashes that occur in both left and right have the same order in each.
func haveEqualOrder(left, right []uint64) bool {
	indexByHash := make(map[uint64]int, len(left))
	for index, hash := range left {
		indexByHash[hash] = index
	}
	var indexes []int
	for _, hash := range right {
		if index, isShared := indexByHash[hash]; isShared {
			indexes = append(indexes, index)
		}
	}
	return slices.IsSorted(indexes)
}
