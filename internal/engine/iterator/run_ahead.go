package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The guard run_ahead finds any cycle of opaque cursors before a row repeats, by Floyd's algorithm. Beside the main
// cursor, an ahead cursor reads the same stream. Whenever the main cursor passes a reply of k rows, the ahead cursor
// passes at least 2k. Without a cycle it is never behind, so a row that both read has no greater index in its rows than
// in the main reply, unless the source changed between the reads. A greater index means that it has gone round a cycle
// and overtaken the main cursor. That happens within the main cursor's first pass of the cycle.
//
// The guard is off by default because it triples the rows read in the first half of a walk and doubles the cursor. Turn
// it on for a source whose ids and times follow no order and whose paging has been seen to loop. See
// journal/decisions/run-ahead-cursor.md.
const (
	// maxAheadReplies bounds the replies of the ahead cursor for one read, so that a token holds its progress in a long
	// run of empty ones.
	maxAheadReplies = 6
	// maxPairAttempts is the number of reads of one cursorPair that must all show a cycle. An insertion between the
	// requests of the two cursors looks like one, but only once.
	maxPairAttempts = 3
)

// runAheadIterator serves the reads of an Iterator whose cursors are those of a cursorPair.
type runAheadIterator struct {
	contract *Contract
	inner    Iterator
	// pairReads is parallel to the reads of inner.
	pairReads []*pairRead
	reads     []*Read
}

// pairRead is a read of the inner iterator, and the requests that serve it.
type pairRead struct {
	logical *Read
	pair    cursorPair
	// pending holds the requests whose replies are yet to be accepted. That of the main cursor is the first.
	pending []*Read
	// main is nil until it was accepted. aheadHashes holds the rows that the ahead cursor has passed since.
	main                          *Reply
	aheadHashes                   []uint64
	aheadReplyCount, attemptCount int
	byteCount                     int
}

func (g *runAheadIterator) PlanReads(demand Demand) []*Read {
	earlier := g.pairReads
	g.pairReads, g.reads = nil, g.reads[:0]
	for _, logical := range g.inner.PlanReads(demand) {
		planned := &pairRead{logical: logical}
		if index := slices.IndexFunc(earlier, func(known *pairRead) bool { return known.logical == logical }); index >= 0 {
			planned = earlier[index]
		} else {
			planned.start(g.contract)
		}
		g.pairReads, g.reads = append(g.pairReads, planned), append(g.reads, planned.pending...)
	}
	return g.reads
}

func (g *runAheadIterator) AcceptReply(reply *Reply) (*Batch, error) {
	result := g.pairReads[0].acceptReply(g.contract, reply)
	if result == nil {
		return nil, nil //nolint:nilnil // Iterator.AcceptReply defines this result.
	}
	g.pairReads = g.pairReads[1:]
	return g.inner.AcceptReply(result)
}

// TakeBatch implements BatchQueue.
func (g *runAheadIterator) TakeBatch() (*Batch, error) {
	if queue, isQueue := g.inner.(BatchQueue); isQueue {
		return queue.TakeBatch()
	}
	return nil, nil //nolint:nilnil // BatchQueue.TakeBatch defines this result.
}

// GetQueuedByteCount implements BatchQueue.
func (g *runAheadIterator) GetQueuedByteCount() int {
	if queue, isQueue := g.inner.(BatchQueue); isQueue {
		return queue.GetQueuedByteCount()
	}
	return 0
}

// start plans the requests of both cursors. A malformed pair reads the first rows, which acceptReply then refuses.
func (p *pairRead) start(contract *Contract) {
	p.pair, _ = decodePair(p.logical.Cursor)
	if p.pair.isAheadDone || !contract.Capabilities.RequestsRunAhead {
		p.pair = cursorPair{main: p.pair.main, isAheadDone: true}
	}
	p.main, p.aheadHashes, p.aheadReplyCount, p.attemptCount = nil, nil, 0, p.attemptCount+1
	main := *p.logical
	main.Cursor, p.pending = p.pair.main, []*Read{&main}
	if p.pair.isAheadDone {
		return
	}
	if p.pair.aheadRowCount > 0 && !contract.Capabilities.FixedPageSize {
		main.Limit = min(main.Limit, p.pair.mainRowCount)
		main.FirstNewIndex = min(main.FirstNewIndex, main.Limit)
	}
	p.readAhead(contract, 2*main.Limit)
}

func (p *pairRead) readAhead(contract *Contract, rowCount int) {
	ahead := *p.logical
	ahead.Cursor, ahead.Limit = p.pair.ahead, contract.Capabilities.MaxPageSize
	if ahead.FirstNewIndex, ahead.OmitsMatches = 0, true; !contract.Capabilities.FixedPageSize {
		ahead.Limit = min(ahead.Limit, rowCount)
	}
	p.pending = append(p.pending, &ahead)
}

// acceptReply consumes the reply to the first pending request. It returns the reply to the logical read, or nil.
func (p *pairRead) acceptReply(contract *Contract, reply *Reply) *Reply {
	request := p.pending[0]
	p.pending, p.byteCount = p.pending[1:], p.byteCount+reply.ByteCount
	if _, err := decodePair(p.logical.Cursor); err != nil {
		return &Reply{Err: toSourceError(err)}
	}
	switch {
	case reply.Err != nil:
		return reply
	case p.main != nil:
		return p.acceptAheadReply(contract, reply)
	}
	if p.main = reply; reply.Limit == request.Limit {
		reply.Limit = p.logical.Limit
	}
	// Rows that the ahead cursor passed beside an empty reply would be compared with nothing, so it stays.
	if p.pair.isAheadDone || len(reply.Rows) == 0 || !reply.NextCursor.Valid {
		p.pair.main = reply.NextCursor
		return p.finish(contract, reply)
	}
	return nil
}

func (p *pairRead) acceptAheadReply(contract *Contract, reply *Reply) *Reply {
	for index := range reply.Rows {
		p.aheadHashes = append(p.aheadHashes, reply.Rows[index].Hash)
	}
	p.pair.ahead, p.pair.isAheadDone, p.aheadReplyCount = reply.NextCursor, !reply.NextCursor.Valid, p.aheadReplyCount+1
	missingRows := 2*len(p.main.Rows) - p.pair.aheadRowCount - len(p.aheadHashes)
	switch isFarEnough := missingRows <= 0 || p.pair.isAheadDone; {
	case !isFarEnough && p.aheadReplyCount < maxAheadReplies:
		p.readAhead(contract, missingRows)
		return nil
	case p.hasOvertaken() && p.attemptCount == maxPairAttempts:
		return &Reply{Err: source.Errorf(api.SourceCursorLoop, "the run-ahead cursor found a cycle; no row has repeated")}
	case p.hasOvertaken():
		p.start(contract)
		return nil
	case isFarEnough:
		p.pair.main, p.pair.aheadRowCount = p.main.NextCursor, 0
		return p.finish(contract, p.main)
	}
	// The main reply is read again with the next cursor.
	p.pair.aheadRowCount, p.pair.mainRowCount = p.pair.aheadRowCount+len(p.aheadHashes), len(p.main.Rows)
	return p.finish(contract, &Reply{Limit: p.logical.Limit, NextCursor: p.main.NextCursor})
}

// hasOvertaken reports whether a row of the main reply has a greater index among the rows of the ahead cursor.
func (p *pairRead) hasOvertaken() bool {
	lastIndexByHash := make(map[uint64]int, len(p.aheadHashes))
	for index, hash := range p.aheadHashes {
		lastIndexByHash[hash] = p.pair.aheadRowCount + index
	}
	for index := range p.main.Rows {
		if lastIndexByHash[p.main.Rows[index].Hash] > index {
			return true
		}
	}
	return false
}

// finish returns result with the pair as its cursor, unless it ends the stream.
func (p *pairRead) finish(contract *Contract, result *Reply) *Reply {
	if result.ByteCount = p.byteCount; result.NextCursor.Valid {
		var err error
		if result.NextCursor, err = p.pair.encode(contract.GuardedCursorBytes); err != nil {
			return &Reply{Err: toSourceError(err)}
		}
	}
	return result
}
