package stream

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Poller reads consecutive batches of one source without blocking, so a stream that waits has no goroutine. It is not safe for
// concurrent use.
type Poller struct {
	*Definition
	starter  Starter
	waker    Waker
	iterator iterator.Iterator
	progress iterator.Progress
	// calls holds the reads that were sent, and whose replies the iterator has yet to accept, in the order of the plan.
	calls []*call
	// awaited is the first call from the time that Poll has returned ErrPending until it has taken the result.
	awaited *call
	// heldBytes is the memory of the replies that the iterator has accepted since the last batch. hasWaited is true if
	// one of their reads was planned only after the previous reply.
	heldBytes int
	hasWaited bool
	// isUnverified is true if the connector has said so of one of those replies.
	isUnverified bool
	// onlyDemand is Definition.OnlyDemand until the iterator has accepted a reply.
	onlyDemand *iterator.Demand
}

// Waker is told that a Poller can continue.
type Waker interface {
	// Wake is called once for each ErrPending, possibly before Poll has returned, on the goroutine that has completed the request.
	Wake()
}

// ErrPending is the result of Poll while it lacks a reply. The caller must not use the Poller until Waker.Wake is called.
var ErrPending = errors.New("the stream waits for a reply")

// NewPoller returns a poller of definition from start. It keeps definition. Its error is a *source.Error.
func NewPoller(definition *Definition, starter Starter, waker Waker, start iterator.Start) (*Poller, error) {
	created, err := iterator.New(&definition.Contract, start)
	if err != nil {
		return nil, err
	}
	return &Poller{Definition: definition, starter: starter, waker: waker, iterator: created, onlyDemand: definition.OnlyDemand}, nil
}

// CountMissingRows returns how many more rows demand asks for.
func (r *Poller) CountMissingRows(demand iterator.Demand) int64 {
	return r.progress.CountMissingRows(&demand)
}

// EstimateNextRows returns about how many rows the next batch sends requests for.
func (r *Poller) EstimateNextRows(demand iterator.Demand) int64 {
	readCount := 1
	if len(r.calls) == 0 && (r.IsAddressable() || r.Class == iterator.ClassSeekable) {
		readCount = r.GetMaxParallelReads()
	}
	return min(r.EstimateRows(r.CountMissingRows(demand)), int64(readCount*r.Capabilities.GetMaxLimit()))
}

// Poll continues to read one batch toward demand, which must have missing rows, and must not change after ErrPending. The caller
// releases its ByteCount. A *source.Error is final. After any other error the call can be repeated. Requests for later batches
// may outlive the batch, until ctx is done.
func (r *Poller) Poll(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error) {
	for {
		if r.awaited == nil {
			if batch, err := r.takeQueuedBatch(); batch != nil || err != nil {
				return batch, err
			}
			r.updateCalls(ctx, r.iterator.PlanReads(demand))
			r.awaited = r.calls[0]
			if isFinished := r.awaited.await(); !isFinished {
				return nil, ErrPending
			}
		}
		if batch, err := r.acceptAwaited(); batch != nil || err != nil {
			return batch, err
		}
	}
}

// acceptAwaited passes the result of the first call to the iterator. The batch is nil if that needs a further reply.
func (r *Poller) acceptAwaited() (*iterator.Batch, error) {
	first := r.awaited
	reply, err := first.reply, first.err
	r.awaited = nil
	failure, isFailure := errors.AsType[*source.Error](err)
	if isFailure {
		reply = &Reply{Reply: iterator.Reply{Err: failure}}
	} else if err != nil {
		r.calls[0] = &call{read: first.read, isPipelined: first.isPipelined, onlyDemand: first.onlyDemand}
		return nil, err
	}
	r.calls[0], r.calls, r.onlyDemand = nil, r.calls[1:], nil
	r.heldBytes, reply.ByteCount = r.heldBytes+reply.byteCount, reply.byteCount
	r.isUnverified = r.isUnverified || reply.isUnverified
	batch, acceptError := r.iterator.AcceptReply(&reply.Reply)
	switch {
	case isFailure && errors.Is(acceptError, failure):
		return nil, err // It may be a TransportError.
	case acceptError != nil:
		return nil, acceptError
	case batch != nil:
		r.finishBatch(batch)
	}
	return batch, nil
}

// takeQueuedBatch returns the next batch if that needs no further reply.
func (r *Poller) takeQueuedBatch() (batch *iterator.Batch, err error) {
	if queue, isQueue := r.iterator.(iterator.BatchQueue); isQueue {
		if batch, err = queue.TakeBatch(); err != nil {
			return nil, err
		}
	}
	if batch != nil {
		r.finishBatch(batch)
	}
	return batch, nil
}

// finishBatch moves the memory of the accepted replies to batch.
func (r *Poller) finishBatch(batch *iterator.Batch) {
	batch.IsPipelined = batch.IsPipelined || !r.hasWaited
	batch.IsUnfiltered = !r.IsFiltered
	batch.IsUnverified, r.isUnverified = batch.IsUnverified || r.isUnverified, false
	batch.ByteCount = r.heldBytes
	if queue, isQueue := r.iterator.(iterator.BatchQueue); isQueue {
		batch.ByteCount -= queue.GetQueuedByteCount()
	}
	r.heldBytes, r.hasWaited = r.heldBytes-batch.ByteCount, false
	if batch.RowCount == 0 {
		r.starter.Release(batch.ByteCount)
		batch.ByteCount = 0
	}
	if r.progress.AddBatch(batch); batch.IsLast { // Reads beyond the end are of no use.
		for _, abandoned := range r.calls {
			abandoned.abandon()
		}
		r.starter.Release(r.heldBytes)
		r.calls, r.heldBytes = nil, 0
	}
}

// updateCalls cancels the calls that reads lacks, and sends the other reads.
func (r *Poller) updateCalls(ctx context.Context, reads []*iterator.Read) {
	unmatched := r.calls
	r.calls = make([]*call, 0, len(reads))
	for sequence, read := range reads {
		// The order of the reads seldom changes, so the search ends at its first element.
		index := slices.IndexFunc(unmatched, func(known *call) bool { return known.read == read })
		if index < 0 {
			r.calls = append(r.calls, &call{read: read, isPipelined: sequence > 0 && !read.IsFallback, onlyDemand: r.onlyDemand})
			continue
		}
		unmatched[0], unmatched[index] = unmatched[index], unmatched[0]
		r.calls, unmatched = append(r.calls, unmatched[0]), unmatched[1:]
	}
	for _, abandoned := range unmatched {
		abandoned.abandon()
	}
	r.hasWaited = r.hasWaited || !r.calls[0].isPipelined
	if r.MaxConcurrency == 1 { // The source serves one read at a time, and a join is safest in the order of the plan.
		if r.calls[0].poller == nil {
			r.calls[0].send(ctx, r, 0)
		}
		return
	}
	// The first is sent last, because a Reader waits for its reply at once.
	for sequence := 1; sequence <= len(r.calls); sequence++ {
		if planned := r.calls[sequence%len(r.calls)]; planned.poller == nil {
			planned.send(ctx, r, sequence%len(r.calls))
		}
	}
}
