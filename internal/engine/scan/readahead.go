package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxReplayReadAhead bounds the requests that a replay sends at once. It may find the position in any of them.
const maxReplayReadAhead = 16

// pendingRead is a request that a reader has planned, and those that go with it.
type pendingRead struct {
	request request
	// prefixRows, if positive, is the limit of a second request that obtains a cursor inside the reply.
	prefixRows int
	// isPipelined is true if the request did not wait for the previous reply.
	isPipelined bool
	// The functions wait for a result, and are nil unless their requests were sent. getPreviousPage and getSamePage give the
	// second reads of two pages that were sent together.
	getReply, getPrefix, getPreviousPage, getSamePage func() (*Reply, error)

	// leadsBack is true if the reply starts before the end of the window, and isWindowConfirmed if the window was read after it.
	leadsBack, isWindowConfirmed bool
}

// send starts the requests of read unless that was done. One that the caller waits for at once needs no goroutine.
func (s *Stream) send(ctx context.Context, read *pendingRead, isAwaited bool) {
	if read.getReply != nil {
		return
	}
	sent := read.request
	fetch := func() (*Reply, error) { return s.fetchReply(ctx, sent) }
	if isAwaited {
		read.getReply = fetch
	} else {
		read.getReply = startFuture(fetch)
	}
	if read.prefixRows > 0 {
		prefix := sent
		prefix.limit = read.prefixRows
		read.getPrefix = startFuture(func() (*Reply, error) { return s.fetchKeys(ctx, prefix) })
	}
}

// take returns p with its results, and leaves p to be sent again.
func (p *pendingRead) take() pendingRead {
	taken := *p
	*p = pendingRead{request: p.request, prefixRows: p.prefixRows, isPipelined: p.isPipelined}
	return taken
}

// discard releases the memory of the reply of p when that has arrived.
func (p *pendingRead) discard() {
	getReply := p.take().getReply
	if getReply == nil {
		return
	}
	go func() {
		if reply, err := getReply(); err == nil {
			reply.Release()
		}
	}()
}

func (r *reader) discardReadAhead() {
	for _, read := range r.readAhead {
		read.discard()
	}
	r.readAhead = nil
}

// takeRead returns the read that goes on from the hint. It also sends the reads that follow within needed.
func (r *reader) takeRead(ctx context.Context, needed need) pendingRead {
	sent := r.planRequest(&r.position.Hint, needed.missingRows)
	sent.sequence = needed.sequence
	for _, read := range r.readAhead {
		r.stream.send(ctx, read, false)
	}
	for len(r.readAhead) > 0 && r.stream.getRowIndex(r.readAhead[0].request.cursor) <= r.stream.getRowIndex(sent.cursor) {
		read := r.readAhead[0]
		r.readAhead = r.readAhead[1:]
		if read.request.cursor == sent.cursor {
			return read.take()
		}
		if r.reachesPastPosition(read) {
			r.stream.moveHintTo(&r.position.Hint, r.stream.getRowIndex(read.request.cursor))
			return read.take()
		}
		read.discard()
	}
	head := &pendingRead{request: sent, prefixRows: r.planPrefix(&sent, needed)}
	if len(r.readAhead) == 0 && needed.canReadAhead && r.retryCount == 0 && r.stream.IsAddressable() {
		r.readAddressesAhead(ctx, head, needed.missingRows)
	}
	r.stream.send(ctx, head, true)
	return *head
}

// reachesPastPosition reports whether the reply of read, which starts at an earlier offset than the hint, holds new rows. That is
// so after a short reply.
func (r *reader) reachesPastPosition(read *pendingRead) bool {
	hint := &r.position.Hint
	if r.stream.CursorType != source.CursorOffset || hint.Next.Valid {
		return false
	}
	reply, err := read.getReply()
	return err != nil || r.stream.getRowIndex(read.request.cursor)+int64(reply.CountRows()) > hint.Index+hint.Skip
}

// readAddressesAhead sends head and the requests after it that give missingRows new rows, on the assumption of full replies.
func (r *reader) readAddressesAhead(ctx context.Context, head *pendingRead, missingRows int64) {
	s, current := r.stream, &r.position
	overlap, maxCount := r.getPlannedOverlap(), s.getMaxParallelReads()
	joinsPages := s.CursorType == source.CursorPageNumber || s.Capabilities.MaxPageSize == 1
	if joinsPages || current.Replay.IsActive || r.spansReplies() {
		overlap = 0
	}
	index, end := s.getRowIndex(head.request.cursor)+int64(head.request.limit), current.Hint.Index+current.Hint.Skip+missingRows
	if current.Replay.IsActive {
		maxCount = min(maxCount, maxReplayReadAhead)
		end = current.Hint.Index + max(current.Hint.Skip, -current.Hint.Skip) // Beyond the expected index, the distance doubles.
	}
	reads := []*pendingRead{head}
	for index < end && len(reads) < maxCount {
		hint := position.Hint{Origin: current.Hint.Origin, Bound: current.Hint.Bound, Skip: index}
		s.moveHintTo(&hint, index-overlap)
		read := &pendingRead{request: r.planRequest(&hint, end-index), isPipelined: true}
		read.request.sequence = len(reads)
		reads = append(reads, read)
		index = hint.Index + int64(read.request.limit)
	}
	if len(reads) == 1 {
		return
	}
	for _, read := range reads {
		s.send(ctx, read, false)
	}
	if joinsPages && !current.Replay.IsActive {
		s.sendSecondReads(ctx, reads)
	}
	r.readAhead = reads[1:]
}

// sendSecondReads reads each of pages again once it and its neighbors have arrived. If two neighbors are both unchanged then,
// there was a time at which both held.
func (s *Stream) sendSecondReads(ctx context.Context, pages []*pendingRead) {
	for index, page := range pages {
		var neighbors []func() (*Reply, error)
		for _, neighbor := range pages[max(index-1, 0):min(index+2, len(pages))] {
			neighbors = append(neighbors, neighbor.getReply)
		}
		sent := page.request
		page.getSamePage = startFuture(func() (*Reply, error) {
			for _, getReply := range neighbors {
				if _, err := getReply(); err != nil {
					return nil, err
				}
			}
			return s.fetchKeys(ctx, sent)
		})
		if index > 0 {
			page.getPreviousPage = pages[index-1].getSamePage
		}
	}
}

// readFollowingPage requests the page after reply while the page before reply is read again, if needed reaches that far.
func (r *reader) readFollowingPage(ctx context.Context, read *pendingRead, reply *Reply, needed need) {
	s, hint := r.stream, &r.position.Hint
	missingRows := needed.missingRows - int64(reply.CountRows())
	isFollowed := s.Capabilities.FixedPageSize || reply.CountRows() < reply.request.limit && !s.canOverlapReplies()
	if s.CursorType != source.CursorOpaque || hint.NextOffset == 0 || r.position.Replay.IsActive || s.rules.CanReopen(&r.position) ||
		!isFollowed || reply.CountRows() == 0 || missingRows <= 0 || !reply.next.Valid || read.prefixRows > 0 {
		return
	}
	following := &pendingRead{request: r.planRequest(&position.Hint{Origin: hint.Origin, Bound: hint.Bound, Cursor: reply.next}, missingRows)}
	following.request.sequence = needed.sequence
	s.send(ctx, following, false)
	r.readAhead = []*pendingRead{following}
}

// addPrefixCheckpoint adds to the window the cursor inside reply that the second request of read has obtained, if any.
func (r *reader) addPrefixCheckpoint(read *pendingRead, reply *Reply) error {
	if read.getPrefix == nil {
		return nil
	}
	prefix, err := read.getPrefix()
	if err != nil {
		return err
	}
	if length := findPrefixEnd(prefix.Hashes, reply.Hashes); length > 0 && length < reply.CountRows() && prefix.next.Valid {
		r.window.addCheckpoint(r.newCheckpoint(prefix.next, r.window.CountRows()-reply.CountRows()+length))
	}
	return nil
}

// findPrefixEnd returns the number of hashes up to the last one of prefix, or 0 unless both agree in all rows that
// they share before it. Either may have further first rows, which arrived or expired between the two requests.
func findPrefixEnd(prefix, hashes []uint64) int {
	if len(prefix) == 0 {
		return 0
	}
	end := slices.Index(hashes, prefix[len(prefix)-1]) + 1
	sharedCount := min(end, len(prefix))
	if !slices.Equal(prefix[len(prefix)-sharedCount:], hashes[end-sharedCount:end]) {
		return 0
	}
	return end
}
