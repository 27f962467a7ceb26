package stream

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Reader reads consecutive batches of one source. It is not safe for concurrent use.
type Reader struct {
	*Definition
	transport Transport
	iterator  iterator.Iterator
	progress  iterator.Progress
	// calls holds the reads that were planned behind another one, and whose replies the iterator has yet to accept.
	calls []*call
	// heldBytes is the memory of the replies that the iterator has accepted since the last batch. hasWaited is true if
	// one of their reads was planned only after the previous reply.
	heldBytes int
	hasWaited bool
	// isUnverified is true if the connector has said so of one of those replies.
	isUnverified bool
}

// call is a read that runs in a goroutine of its own.
type call struct {
	read *iterator.Read
	// done is nil while the read is not sent. It is closed once reply and err are set.
	done   chan struct{}
	cancel context.CancelFunc
	reply  *Reply
	err    error
}

// NewReader returns a reader of definition from start. It keeps definition. Its error is a *source.Error.
func NewReader(definition *Definition, transport Transport, start iterator.Start) (*Reader, error) {
	created, err := iterator.New(&definition.Contract, start)
	if err != nil {
		return nil, err
	}
	return &Reader{Definition: definition, transport: transport, iterator: created}, nil
}

// CountMissingRows returns how many more rows demand asks for.
func (r *Reader) CountMissingRows(demand iterator.Demand) int64 {
	return r.progress.CountMissingRows(&demand)
}

// EstimateNextRows returns about how many rows the next call of Next sends requests for.
func (r *Reader) EstimateNextRows(demand iterator.Demand) int64 {
	readCount := 1
	if len(r.calls) == 0 && (r.IsAddressable() || r.Class == iterator.ClassSeekable) {
		readCount = r.GetMaxParallelReads()
	}
	return min(r.EstimateRows(r.CountMissingRows(demand)), int64(readCount*r.Capabilities.GetMaxLimit()))
}

// Next reads one batch toward demand, which must have missing rows. The caller releases its ByteCount. A *source.Error is
// final. After any other error the call can be repeated. Requests for later batches may outlive the call, until ctx is done.
func (r *Reader) Next(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error) {
	for {
		if batch, err := r.takeQueuedBatch(); batch != nil || err != nil {
			return batch, err
		}
		reads := r.iterator.PlanReads(demand)
		r.updateCalls(ctx, reads)
		reply, err := r.waitForReply(ctx, reads[0])
		failure, isFailure := errors.AsType[*source.Error](err)
		if isFailure {
			reply = &Reply{Reply: iterator.Reply{Err: failure}}
		} else if err != nil {
			return nil, err
		}
		r.removeCall(reads[0])
		r.heldBytes, reply.ByteCount = r.heldBytes+reply.byteCount, reply.byteCount
		r.isUnverified = r.isUnverified || reply.isUnverified
		batch, acceptError := r.iterator.AcceptReply(&reply.Reply)
		switch {
		case isFailure && errors.Is(acceptError, failure):
			return nil, err // The Transport may have wrapped it.
		case acceptError != nil:
			return nil, acceptError
		case batch != nil:
			r.finishBatch(batch)
			return batch, nil
		}
	}
}

// takeQueuedBatch returns the next batch if that needs no further reply.
func (r *Reader) takeQueuedBatch() (batch *iterator.Batch, err error) {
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
func (r *Reader) finishBatch(batch *iterator.Batch) {
	batch.IsPipelined = batch.IsPipelined || !r.hasWaited
	batch.IsUnfiltered = !r.IsFiltered
	batch.IsUnverified, r.isUnverified = batch.IsUnverified || r.isUnverified, false
	batch.ByteCount = r.heldBytes
	if queue, isQueue := r.iterator.(iterator.BatchQueue); isQueue {
		batch.ByteCount -= queue.GetQueuedByteCount()
	}
	r.heldBytes, r.hasWaited = r.heldBytes-batch.ByteCount, false
	if batch.RowCount == 0 {
		r.transport.Release(batch.ByteCount)
		batch.ByteCount = 0
	}
	if r.progress.AddBatch(batch); batch.IsLast { // Reads beyond the end are of no use.
		for _, abandoned := range r.calls {
			abandoned.abandon()
		}
		r.transport.Release(r.heldBytes)
		r.calls, r.heldBytes = nil, 0
	}
}

// updateCalls cancels the calls that reads lacks, and sends all of reads but the first.
func (r *Reader) updateCalls(ctx context.Context, reads []*iterator.Read) {
	if len(r.calls) == 0 && len(reads) == 1 {
		return
	}
	unmatched := r.calls
	r.calls = make([]*call, 0, len(reads))
	for sequence, read := range reads {
		// The order of the reads seldom changes, so the search ends at its first element.
		index := slices.IndexFunc(unmatched, func(known *call) bool { return known.read == read })
		switch {
		case index >= 0:
			unmatched[0], unmatched[index] = unmatched[index], unmatched[0]
			r.calls, unmatched = append(r.calls, unmatched[0]), unmatched[1:]
		case sequence > 0:
			r.calls = append(r.calls, r.startCall(ctx, read, sequence))
		}
	}
	for _, abandoned := range unmatched {
		abandoned.abandon()
	}
}

func (r *Reader) startCall(ctx context.Context, read *iterator.Read, sequence int) *call {
	ctx, cancel := context.WithCancel(ctx)
	started := &call{read: read, done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(started.done)
		defer cancel()
		defer RecoverPanic(&started.err)
		started.reply, started.err = r.Fetch(ctx, r.transport, read, sequence)
	}()
	return started
}

func (c *call) abandon() {
	if c.done == nil {
		return
	}
	c.cancel()
	go func() {
		if <-c.done; c.reply != nil {
			c.reply.Release()
		}
	}()
}

// waitForReply returns the result of read, the first that is planned, and sends it unless a call has.
func (r *Reader) waitForReply(ctx context.Context, read *iterator.Read) (*Reply, error) {
	if len(r.calls) == 0 || r.calls[0].read != read {
		r.hasWaited = true
	} else if first := r.calls[0]; first.done != nil {
		<-first.done
		finished := *first
		r.calls[0] = &call{read: read}
		return finished.reply, finished.err
	}
	return r.Fetch(ctx, r.transport, read, 0)
}

func (r *Reader) removeCall(read *iterator.Read) {
	if len(r.calls) > 0 && r.calls[0].read == read {
		r.calls = r.calls[1:]
	}
}
