package site

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A request for the remainder of a reply starts new iterators, whose batches differ from those of the whole reply, and the end of a page
// depends on them. So the request of a page whose reply was cut is sent again as it was, and the batches that have arrived
// are skipped. The gateway omits their matches, so each reply gets further. Only a stream whose source has changed meanwhile then needs a
// request for its remainder.

// maxFutileReplayCount bounds the consecutive replays without a new batch. Their streams then fail, and keep their positions.
const maxFutileReplayCount = 7

// replayedStream is the progress of a stream through the batches that it has already received.
type replayedStream struct {
	// skipCount counts the batches that are still to be skipped, and start follows the others.
	skipCount int
	start     iterator.Start
}

// needsReplay reports whether err has cut a reply on whose batches a page token depends.
func (x *exchange) needsReplay(ctx context.Context, err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	isBackground := func(asked Stream) bool { return asked.Class == scheduler.ClassBackground }
	return isFailure && failure.Transient && x.isAnswered && x.canRetry && x.openCount > 0 && ctx.Err() == nil &&
		!slices.ContainsFunc(x.request.Streams, isBackground)
}

// replayRequest sends the request again for as long as its reply is cut. err is the result of the first attempt.
func (x *exchange) replayRequest(ctx context.Context, client Client, err error) error {
	for futileCount := 0; x.needsReplay(ctx, err); futileCount++ {
		if futileCount == maxFutileReplayCount {
			x.canRetry = false
			break
		}
		batchCount := x.countBatches()
		if err = x.send(ctx, client, x.prepareReplay()); x.countBatches() > batchCount {
			futileCount = -1
		}
	}
	return err
}

func (x *exchange) countBatches() (batchCount int) {
	for index := range x.streams {
		batchCount += x.streams[index].batchCount
	}
	return batchCount
}

// prepareReplay makes each open stream skip the batches that it has, and returns the request. A Client may still read the earlier one.
func (x *exchange) prepareReplay() *Request {
	request := x.request
	request.Streams = slices.Clone(request.Streams)
	for index := range x.streams {
		open := &x.streams[index]
		request.Streams[index].ReceivedBatchCount = open.batchCount
		if open.reader != nil {
			open.replayed = replayedStream{skipCount: open.batchCount, start: request.Streams[index].Start}
			open.reader.options.Account.CountRequest()
		}
	}
	return &request
}

// OmitMatches reduces f, whose batch the node has, to what skipBatch compares.
func (f *Frame) OmitMatches() {
	f.Batch.Matches, f.Batch.UnreadRows = nil, nil
	f.Checkpoints = f.Checkpoints[max(len(f.Checkpoints)-1, 0):]
}

// skipBatch passes the batch of frame. It returns a transient error if the skipped batches do not end at expected.
func (r *replayedStream) skipBatch(frame *Frame, expected *iterator.Start) error {
	if frame.Batch != nil {
		if checkpoint, isFound := frame.Checkpoints.GetContinuation(frame.Batch.RowCount); isFound {
			r.start.Continuation = checkpoint.Continuation
		}
		r.start.RowCount += int64(frame.Batch.RowCount)
		r.skipCount--
	}
	actual := r.start.Continuation
	isEqual := r.start.RowCount == expected.RowCount && actual.Key == expected.Continuation.Key &&
		actual.Position == expected.Continuation.Position && (frame.Batch == nil || !frame.Batch.IsLast)
	if r.skipCount == 0 && !isEqual || r.skipCount > 0 && frame.End != nil && frame.End.Failure == nil {
		return &source.Error{Code: api.SourceUnreachable, Detail: "the gateway's reply was cut", Transient: true}
	}
	return nil
}
