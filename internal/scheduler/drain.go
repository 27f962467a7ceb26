package scheduler

import (
	"context"
	"time"
)

// A source may go on with a request whose connection or stream was closed. So under max_concurrency a request that is no longer
// needed keeps its slot, and is cancelled only when the source next sends a byte, or at its timeout.

// delayCancellation returns the context of the attempt. The caller calls stop when that has ended.
func (r *request) delayCancellation(ctx context.Context) (_ context.Context, stop func()) {
	if r.ownSlot == nil || ctx.Err() != nil {
		return ctx, func() {}
	}
	delayed, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	r.applyCancellation = func() {
		if ctx.Err() != nil {
			cancel(context.Cause(ctx))
		}
	}
	context.AfterFunc(ctx, func() {
		if delay := r.getCancellationDelay(ctx); delay > 0 {
			timer := time.AfterFunc(delay, r.applyCancellation)
			context.AfterFunc(delayed, func() { timer.Stop() })
		} else {
			r.applyCancellation()
		}
	})
	return delayed, r.applyCancellation
}

// getCancellationDelay is zero for a request that has timed out or that a hedge has replaced, since that may never have arrived.
func (r *request) getCancellationDelay(ctx context.Context) time.Duration {
	p := r.read.policy
	if IsExpired(ctx) || !IsAbandoned(ctx) && !r.isHedge || p.breaker.hasTimedOut() {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasEnded || r.queuedCount > 0 || r.suspensionCount > 0 {
		return 0
	}
	return p.timeout - time.Since(r.lastSendTime)
}
