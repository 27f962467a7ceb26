package gateway

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

// maxTurnCount streams of a request may read at once beyond its share of the memory.
const maxTurnCount = 8

var errRequestShare = errors.New("the streams of the request hold its share of the memory")

// requestShare makes the streams of a request take turns once they hold maxBytes, as with a large row of each of many sources.
// They would otherwise take all memory and fail, and so would each retry by the node.
type requestShare struct {
	maxBytes int64
	turns    *semaphore.Weighted
}

// newRequestShare returns nil if each of streamCount streams would have a turn.
func newRequestShare(memory *limiter.Limiter, streamCount int) *requestShare {
	if streamCount <= maxTurnCount {
		return nil
	}
	return &requestShare{
		maxBytes: memory.GetMaxRequestBytes()/4 + int64(streamCount)*streamLeaseBytes, turns: semaphore.NewWeighted(maxTurnCount),
	}
}

// readBatch is reader.Next within the requestShare. The caller calls endTurn once it has sent the batch.
func (s *siteStream) readBatch(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error) {
	batch, err := s.reader.Next(ctx, demand)
	for errors.Is(err, errRequestShare) { // Each read that was sent ahead may have failed before the turn.
		if !s.hasTurn.Load() {
			if err := s.share.turns.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			s.hasTurn.Store(true)
		}
		batch, err = s.reader.Next(ctx, demand)
	}
	return batch, err
}

func (s *siteStream) endTurn() {
	if s.hasTurn.Swap(false) {
		s.share.turns.Release(1)
	}
}
