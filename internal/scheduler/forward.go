package scheduler

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// maxRepeatCount bounds the attempts of a forwarded read after the first.
const maxRepeatCount = 2

// Router lets another node's Policy schedule a read in place of this one. Exactly one Policy governs each read.
type Router interface {
	// ShouldForward reports whether the attempt of call should be sent to the source's owner. The attempt then runs at once,
	// with no timeout, and its connector finds call by GetForwardedCall.
	ShouldForward(call Call) bool
	// AttributeFailure returns the error of a read that this node has sent itself: failure, unless the fault is this node's.
	AttributeFailure(ctx context.Context, failure *source.Error) error
	// ReportPage receives the time to the first byte of each page that this node has read itself, for RecordPage on the node that
	// schedules background work. It must not block.
	ReportPage(firstByteDelay time.Duration)
	// CanRedirect reports whether this node has had no reply since silenceStartTime, and another node may have a path to the source.
	// It must not block.
	CanRedirect(silenceStartTime time.Time) bool
	// FetchOwnerSilence returns the result of MeasureSilence on the node that schedules bulk work, or false if that is this node.
	FetchOwnerSilence(ctx context.Context, requestAge time.Duration) (silence time.Duration, isKnown bool)
}

// ErrNotForwarded is the error of a forwarded attempt that this node must schedule itself.
var ErrNotForwarded = errors.New("no other node serves the read")

// RepeatError asks for a new forwarded attempt, because a reply broke off after some of its rows were yielded. Err is the
// result if no attempt is left.
type RepeatError struct{ Err error }

func (e *RepeatError) Error() string { return e.Err.Error() }

type callKey struct{}

// GetForwardedCall returns the Call of the forwarded attempt that ctx belongs to, or nil for any other context.
func GetForwardedCall(ctx context.Context) *Call {
	call, _ := ctx.Value(callKey{}).(*Call)
	return call
}

// forward returns ErrNotForwarded if this node must schedule the read.
func (r *read) forward() (value any, err error) {
	p, ctx := r.policy, r.callerContext
	if p.Router == nil || r.call.IsLocal || !p.Router.ShouldForward(r.call) {
		return nil, ErrNotForwarded
	}
	callContext := context.WithValue(ctx, callKey{}, new(r.call))
	for repeatCount := 0; ; repeatCount++ {
		startTime := time.Now()
		value, err = r.task.Attempt(callContext)
		repeat, isRepeat := errors.AsType[*RepeatError](err)
		switch {
		case err == nil:
			p.forwardedLatency.AddSample(time.Since(startTime))
			return value, nil
		case ctx.Err() != nil:
			return value, ctx.Err()
		case !isRepeat:
			return value, err
		case repeatCount == maxRepeatCount:
			return value, repeat.Err
		}
	}
}

// WithdrawRetry reports whether the retry budget allows another node to repeat a read that p has scheduled, and charges it.
func (p *Policy) WithdrawRetry() bool {
	hasToken := p.retryBudget.withdraw()
	if hasToken {
		p.metrics.retries.Inc()
	}
	return hasToken
}

// RecordPage makes background work yield to a page that another node has read.
func (p *Policy) RecordPage(firstByteDelay time.Duration) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.queue.window.recordPage(firstByteDelay, time.Now())
}

// MeasureSilence returns the silence of the source for a request that another node has sent requestAge ago. That request may wait
// on the source's link behind the replies to earlier requests of this node, so the silence begins with their last delivery.
func (p *Policy) MeasureSilence(requestAge time.Duration) time.Duration {
	replies := p.breaker.getReplyLog()
	if requestAge-time.Since(replies.lastSendTime) >= minOverdueDelay {
		return requestAge
	}
	return min(time.Since(replies.lastDeliveryTime), requestAge)
}

// GetWindowBytes returns the bytes of bulk replies that may be in flight.
func (p *Policy) GetWindowBytes() int {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	return int(p.queue.window.sizeBytes)
}

// AdoptWindow takes the owner's window, unless this node's is in use, so that a successor need not find the source's capacity again.
func (p *Policy) AdoptWindow(sizeBytes int) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	if p.queue.activeBulkCount == 0 {
		p.queue.window.sizeBytes = float64(sizeBytes)
	}
}

// HasTimedOut reports whether the source has been silent for a whole timeout, and has sent nothing since.
func (p *Policy) HasTimedOut() bool { return p.breaker.hasTimedOut() }

// ForgetOutage gives later reads the whole timeout again, because the silence so far was this node's fault.
func (p *Policy) ForgetOutage() {
	p.breaker.mutex.Lock()
	defer p.breaker.mutex.Unlock()
	p.breaker.outage = outage{}
}
