package policy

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

// forward returns ErrNotForwarded if p must schedule the read.
func forward[T any](ctx context.Context, p *Policy, call Call, attempt func(context.Context) (T, error)) (value T, err error) {
	if p.Router == nil || call.IsLocal || !p.Router.ShouldForward(call) {
		return value, ErrNotForwarded
	}
	callContext := context.WithValue(ctx, callKey{}, new(call))
	for repeatCount := 0; ; repeatCount++ {
		startTime := time.Now()
		value, err = attempt(callContext)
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

// HasTimedOut reports whether the source has been silent for a whole timeout, and has sent nothing since.
func (p *Policy) HasTimedOut() bool { return p.breaker.hasTimedOut() }

// ForgetOutage gives later reads the whole timeout again, because the silence so far was this node's fault.
func (p *Policy) ForgetOutage() {
	p.breaker.mutex.Lock()
	defer p.breaker.mutex.Unlock()
	p.breaker.outage = outage{}
}
