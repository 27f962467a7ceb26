package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxCycleReplies is the number of replies in which a cycle of unknown length is sought.
	maxCycleReplies = 32
	// cycleRepeatCount is the number of times that a reply recurs in a cycle. Rows that arrive before a hidden offset bring a reply
	// back too, but the stream then gets past it.
	cycleRepeatCount = 3
	// maxRecordedReplies bounds the requests of confirmLoop.
	maxRecordedReplies = 32
	// minWidenedEmptyRun is the number of consecutive empty replies from which each request has the greatest limit, since a source
	// may apply the limit before its filter.
	minWidenedEmptyRun = 64
	// maxLeadBackCount bounds the replies that lead back between two new rows.
	maxLeadBackCount = 2 * maxRetries
)

// errRowsMoved means that rows have seemed to repeat while the source was changing.
var errRowsMoved = errors.New("the source has changed between two requests")

type recordedReply struct {
	request  request
	rowCount int
	digest   uint64
	// leadsBack is true if the reply started before the end of the window.
	leadsBack bool
	// repeated, if set, is the reply of the window that held the first row of this one.
	repeated *recordedReply
}

func (r *reader) recordReply(reply *Reply) {
	if r.emptyReplyCount > 0 && reply.CountRows() == 0 { // A long run of them would displace the replies with rows.
		return
	}
	if len(r.recorded) == maxRecordedReplies {
		r.recorded = r.recorded[maxRecordedReplies/2:]
		// The dropped replies may have shown a change that explains it, unless the reply before it is kept too.
		r.hasLedBack = r.hasLedBack && slices.ContainsFunc(r.recorded[2:], func(kept recordedReply) bool { return kept.leadsBack })
	}
	recorded := recordedReply{request: reply.request, rowCount: reply.CountRows(), digest: hashSequence(reply.Hashes)}
	r.recorded = append(r.recorded, recorded)
}

// recordLeadBack records that the last reply started before the end of the window. Stall misses a cycle whose other replies are
// empty and have new cursors in each lap, so the number of times that such a reply recurs is bounded too.
func (r *reader) recordLeadBack() error {
	r.isLeadBackStale = !r.hasLedBack && r.hasStoredReplay && r.isHintStored && r.retryCount == 0
	r.hasLedBack = true
	last := &r.recorded[len(r.recorded)-1]
	if slices.ContainsFunc(r.recorded, func(earlier recordedReply) bool { return earlier.leadsBack && earlier.digest == last.digest }) {
		r.leadBackCount++
	}
	last.leadsBack = true
	if r.leadBackCount > maxLeadBackCount && !r.stream.IsAddressable() {
		return newLeadBackError()
	}
	return nil
}

// recordRepeatedReply records that the last reply started with the row of the window at index. The window can outlast the record of
// the reply that held that row.
func (r *reader) recordRepeatedReply(index int) {
	for _, checkpoint := range slices.Backward(r.window.checkpoints.List) {
		if start := int(checkpoint.Offset); start <= index && checkpoint.Limit > 0 {
			r.recorded[len(r.recorded)-1].repeated = &recordedReply{
				request: r.newKeysRequest(checkpoint.Cursor, checkpoint.Limit), rowCount: index + 1 - start, digest: hashSequence(r.window.Hashes[start : index+1]),
			}
			return
		}
	}
}

// hasReplayLedBack reports whether a reply has led back since the last request without a cursor. An earlier one may only show that
// rows have moved past a stored cursor.
func (r *reader) hasReplayLedBack() bool {
	for _, recorded := range slices.Backward(r.recorded) {
		if !recorded.request.cursor.Valid {
			break
		}
		if recorded.leadsBack {
			return r.hasLedBack
		}
	}
	return false
}

func hashSequence(hashes []uint64) (digest uint64) {
	for _, hash := range hashes {
		digest = 31*digest + hash
	}
	return digest
}

// confirmLoop returns errRowsMoved in place of a cursor_loop unless the source answers the recorded requests as it did before. Changes
// between requests can imitate any loop, but only a loop is reproducible.
func (r *reader) confirmLoop(ctx context.Context, cause error) error {
	if failure, isFailure := errors.AsType[*source.Error](cause); !isFailure || failure.Code != api.SourceCursorLoop {
		return cause
	}
	var replies []recordedReply
	for _, recorded := range r.recorded {
		if recorded.repeated != nil { // Two opposite changes can reproduce such a pair once.
			replies = append(replies, recorded, *recorded.repeated)
		}
	}
	for _, earlier := range slices.Concat(r.recorded, replies) {
		again, err := r.stream.fetchKeys(ctx, earlier.request)
		if err != nil {
			return err
		}
		if hashSequence(again.Hashes[:min(again.CountRows(), earlier.rowCount)]) != earlier.digest {
			return errRowsMoved
		}
	}
	return cause
}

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
	return r.checkNoCycle(ctx, reply, 2*stall.GetCycleLength())
}

// checkNoCycle returns a cursor_loop error if one of the maxReplies replies after reply keeps recurring.
func (r *reader) checkNoCycle(ctx context.Context, reply *Reply, maxReplies int64) (err error) {
	readCounts := map[uint64]int{}
	for replyCount := 0; int64(len(readCounts)) <= maxReplies && reply.next.Valid; replyCount++ {
		// The replies of two laps need not end with the same rows.
		hash := hashReply(reply)
		for _, rowHash := range reply.Hashes {
			if readCounts[rowHash] > readCounts[hash] {
				hash = rowHash
			}
		}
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

// checkFirstRow returns a cursor_loop error if the first rows of an unordered stream come again from cut on, in the window that ends
// with reply. The hashes of the last knownCount consumed rows are compared elsewhere.
func (r *reader) checkFirstRow(ctx context.Context, reply *Reply, cut int, knownCount int64) error {
	current, unread := &r.position, r.window.Hashes[cut:]
	fingerprint := &current.Detectors.FirstRow
	mayRepeat := slices.ContainsFunc(unread, func(hash uint64) bool { return uint16(hash) == *fingerprint })
	if *fingerprint == 0 {
		// No row of reply shows where its cursor leads. Without a consumed row before it, all of those may have been deleted.
		mayRepeat = len(unread) >= reply.CountRows() && cut > 0
	}
	if !mayRepeat || current.HasIDTrend() || current.TieCount <= knownCount {
		return nil
	}
	first, err := r.readRows(ctx, position.Checkpoint{}, 1)
	if err != nil || first.CountRows() == 0 {
		return err
	}
	*fingerprint = uint16(first.Hashes[0])
	index := slices.Index(unread, first.Hashes[0])
	if index < 0 {
		return nil
	}
	return source.Errorf(api.SourceCursorLoop, "the cursor after row %d leads to the first row; none was delivered again", current.RowCount+int64(index))
}

// hashReply identifies reply by its last row, since a source may mint a new cursor for each reply.
func hashReply(reply *Reply) uint64 {
	if reply.CountRows() == 0 {
		return xxh3.HashString(reply.next.Value)
	}
	return reply.Hashes[reply.CountRows()-1]
}

func newLeadBackError() error {
	return source.Errorf(api.SourceCursorLoop, "its cursors lead back to rows that were consumed; none was delivered again")
}
