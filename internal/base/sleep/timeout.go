package sleep

import (
	"cmp"
	"context"
	"time"
)

// timeoutStepCount waits make up a timeout of WithRunningTimeout. A pause of any length ends only one of them.
const timeoutStepCount = 16

// WithRunningTimeout is like context.WithTimeout, but time for which this process was paused does not count. The context therefore
// has no deadline of its own.
func WithRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	expiry, expire := context.WithCancel(parent)
	ctx, cancel := context.WithCancel(timeoutContext{Context: parent, done: expiry.Done()})
	go func() {
		defer expire()
		for range timeoutStepCount {
			_ = For(ctx, timeout/timeoutStepCount) // Once ctx has ended, the remaining steps take no time.
		}
	}()
	return ctx, cancel
}

// timeoutContext ends with context.DeadlineExceeded if done is closed before its parent has ended.
type timeoutContext struct {
	context.Context //nolint:containedctx // It is a context itself.
	done            <-chan struct{}
}

func (c timeoutContext) Done() <-chan struct{} { return c.done }

func (c timeoutContext) Err() error {
	select {
	case <-c.done:
		return cmp.Or(c.Context.Err(), context.DeadlineExceeded)
	default:
		return nil
	}
}
