package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
)

// An edit can move a recent row of an unordered stream ahead of the position. Unlike a row of a cycle, it has then left its earlier index.

// recentReply is a reply of rowCount rows from start, of which newRowCount were new.
type recentReply struct {
	start                 position.Checkpoint
	rowCount, newRowCount int
}

// recordRecentReply adds reply to Stream.recentReplies, before its newRowCount new rows are added to r.recent.
func (r *reader) recordRecentReply(reply *Reply, newRowCount int) {
	if newRowCount <= 0 {
		return
	}
	replies := []recentReply{{position.Checkpoint{Cursor: reply.request.cursor}, reply.CountRows(), newRowCount}}
	if earlier := r.stream.recentReplies.Load(); earlier != nil && len(r.recent) > 0 {
		replies = slices.Concat(*earlier, replies)
	}
	for len(replies) > maxRecordedReplies || sumNewRows(replies[1:]) > unordered.MaxKnownRows {
		replies = replies[1:]
	}
	r.stream.recentReplies.Store(&replies)
}

func sumNewRows(replies []recentReply) (rowCount int) {
	for _, reply := range replies {
		rowCount += reply.newRowCount
	}
	return rowCount
}

// excludeMovedRows returns r.recent with a placeholder for each row that has moved among the unread rows of reply, and marks its match.
// If the second read fails, those rows remain, and count as a loop.
func (r *reader) excludeMovedRows(ctx context.Context, reply *Reply, unread []uint64) []uint64 {
	replies := r.stream.recentReplies.Load()
	if replies == nil {
		return r.recent
	}
	sortedUnread := slices.Sorted(slices.Values(unread))
	isUnread := func(hash uint64) bool {
		_, isFound := slices.BinarySearch(sortedUnread, hash)
		return isFound
	}
	anchorHash := r.recent[len(r.recent)-1]
	if isUnread(anchorHash) || !slices.ContainsFunc(r.recent, isUnread) {
		return r.recent
	}
	first := (*replies)[0]
	again, err := r.readRows(ctx, first.start, first.rowCount+sumNewRows((*replies)[1:]))
	if err != nil {
		return r.recent
	}
	remaining := again.Hashes[:slices.Index(again.Hashes, anchorHash)+1]
	// Deletions before a cursor that hides an offset shift the first rows out of the second read.
	known, isCovered := slices.Clone(r.recent), !first.start.Cursor.Valid && len(remaining) > 0
	for index, hash := range known {
		if slices.Contains(remaining, hash) {
			isCovered = true
		} else if isCovered && isUnread(hash) {
			known[index] = unordered.GetPlaceholder(hash)
			reply.markMatch(hash)
		}
	}
	return known
}

func (r *Reply) markMatch(hash uint64) {
	for index := range r.matches {
		if match := &r.matches[index]; r.Hashes[match.Index] == hash {
			match.MayRepeat = true
		}
	}
}
