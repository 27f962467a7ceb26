package scan

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minCycleReplies is the least number of replies that are read to see whether a suspected cycle exists.
	minCycleReplies = 32
	// cycleRepeatCount is the number of times that a reply recurs in a cycle. Rows that arrive before a hidden offset bring a reply
	// back too, but the stream then gets past it.
	cycleRepeatCount = 3
)

// addStalledReply records that reply brought no new row. hash identifies the point that the reader has come to. If it has been
// there before, the source is asked whether it loops now, since a token may date from before its repair.
func (r *reader) addStalledReply(ctx context.Context, reply *Reply, hash uint64) error {
	stall := &r.position.Hint.Stall
	if stall.Length == position.MaxStallLength {
		return source.Errorf(api.SourceCursorLoop, "more than %d consecutive replies held no new row", position.MaxStallLength)
	}
	isRepeat := stall.AddReply(hash)
	if !isRepeat {
		return nil
	}
	return r.checkNoCycle(ctx, reply, minCycleReplies+2*stall.GetCycleLength())
}

// checkNoCycle returns a cursor_loop error if one of the maxReplies replies after reply keeps recurring.
func (r *reader) checkNoCycle(ctx context.Context, reply *Reply, maxReplies int64) (err error) {
	readCounts := map[uint64]int{}
	for replyCount := 0; int64(len(readCounts)) <= maxReplies && reply.next.Valid; replyCount++ {
		hash := hashReply(reply)
		if readCounts[hash] == cycleRepeatCount || replyCount == maxRereadReplies {
			return source.Errorf(api.SourceCursorLoop, "its cursors lead round in a cycle; no row was delivered again")
		}
		readCounts[hash]++
		reply, err = r.stream.fetchKeys(ctx, r.newKeysRequest(reply.next, r.stream.Capabilities.MaxPageSize))
		if err != nil {
			return err
		}
	}
	return nil
}

// hashReply identifies reply by its last row, since a source may mint a new cursor for each reply.
func hashReply(reply *Reply) uint64 {
	if reply.CountRows() == 0 {
		return xxh3.HashString(reply.next.Value)
	}
	return reply.Hashes[reply.CountRows()-1]
}
