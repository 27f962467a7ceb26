package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The reads of a saturated source wait in its queue, where they cause no lag and hold no memory. The queue serves the callers in turn,
// so a timeout there refuses the pages of the heavy ones. A burst that the source serves within source_timeout is no saturation.

const (
	// maxQueueWait bounds the wait of a page's first read for a saturated source with more than maxUnrefusedReadCount reads of pages.
	maxQueueWait          = 750 * time.Millisecond
	maxUnrefusedReadCount = 64
	// A source is saturated for saturationLifetime after such a read has timed out in its queue.
	saturationLifetime = 2 * time.Second
)

var errSaturatedSource = source.Errorf(api.SourceRateLimited, source.CostlySourcePrefix+source.GatewaySaturationDetail)

// readLoad counts the reads that pages have offered to one source. It is safe for concurrent use.
type readLoad struct {
	// openCount counts those that wait or are in flight, and servedCount those that have succeeded.
	openCount, servedCount atomic.Int64
	// lastTimeoutTime is nil until a read has timed out in the queue.
	lastTimeoutTime atomic.Pointer[time.Time]
}

func (l *readLoad) isSaturated() bool {
	timeoutTime := l.lastTimeoutTime.Load()
	return timeoutTime != nil && time.Since(*timeoutTime) < saturationLifetime
}

// executeRead returns the result of execute, which queues attempt. If isSheddable, it returns errSaturatedSource instead after
// maxQueueWait in the queue of a saturated source. A source that has served no read in that time may be down, so its pages wait for its
// failure, and name it.
func (l *readLoad) executeRead(
	ctx context.Context, isSheddable bool, attempt stream.Attempt, execute func(context.Context, stream.Attempt) (*stream.Reply, error),
) (reply *stream.Reply, err error) {
	isCrowded := l.openCount.Add(1) > maxUnrefusedReadCount
	defer func() {
		if l.openCount.Add(-1); err == nil {
			l.servedCount.Add(1)
		}
	}()
	if !isCrowded || !isSheddable {
		return execute(ctx, attempt)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	initialServedCount := l.servedCount.Load()
	timer := time.AfterFunc(maxQueueWait, func() {
		if l.isSaturated() && l.servedCount.Load() > initialServedCount {
			cancel(errSaturatedSource)
		}
	})
	defer timer.Stop()
	var hasStarted atomic.Bool
	reply, err = execute(ctx, func(ctx context.Context) (*stream.Reply, error) {
		hasStarted.Store(true)
		timer.Stop()
		return attempt(ctx)
	})
	if err != nil && errors.Is(context.Cause(ctx), errSaturatedSource) {
		reply, err = nil, errSaturatedSource
	}
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure && failure.Code == api.SourceRateLimited && !hasStarted.Load() {
		l.lastTimeoutTime.Store(new(time.Now()))
	}
	return reply, err
}
