package stream

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/scheduler"
)

// Reader is a Poller for a caller that waits for each batch.
type Reader struct {
	*Poller
	woken wakeChannel
}

type wakeChannel chan struct{}

func (c wakeChannel) Wake() { c <- struct{}{} }

// NewReader returns a reader of definition from start. It keeps definition. Its error is a *source.Error.
func NewReader(definition *Definition, transport Transport, start iterator.Start) (*Reader, error) {
	woken := make(wakeChannel, 1)
	poller, err := NewPoller(definition, blockingStarter{transport}, woken, start)
	if err != nil {
		return nil, err
	}
	return &Reader{Poller: poller, woken: woken}, nil
}

// Next is Poller.Poll that waits for the replies.
func (r *Reader) Next(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error) {
	for {
		if batch, err := r.Poll(ctx, demand); !errors.Is(err, ErrPending) {
			return batch, err
		}
		<-r.woken
	}
}

// blockingStarter executes the read that the stream waits for on the calling goroutine, and each other on one of its own.
type blockingStarter struct{ Transport }

func (s blockingStarter) StartRequest(ctx context.Context, request Request, task scheduler.Task) {
	if request.Sequence == 0 {
		task.Complete(s.execute(ctx, request, task))
		return
	}
	go func() { task.Complete(s.execute(ctx, request, task)) }()
}

func (blockingStarter) RecordReply(*Reply) {}

func (s blockingStarter) execute(ctx context.Context, request Request, task scheduler.Task) (_ *Reply, err error) {
	defer RecoverPanic(&err)
	return s.Execute(ctx, request, func(ctx context.Context) (*Reply, error) {
		value, err := task.Attempt(ctx)
		return value.(*Reply), err
	})
}
