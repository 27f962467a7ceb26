package policy

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
)

// maxRepeatCount bounds the attempts of a delegated call after the first.
const maxRepeatCount = 2

type (
	callKey   struct{}
	directKey struct{}
)

// Bypass lets a delegated policy send some calls to the source itself.
type Bypass interface {
	// SelectDirectPolicy returns the policy under which call goes directly, or nil if it goes to the owner.
	SelectDirectPolicy(call Call) *Policy
	// ShouldAskOwner is called with the error of a direct call, and reports whether to repeat it through the owner.
	ShouldAskOwner(err error) bool
}

// IsDirect reports whether ctx belongs to an attempt that bypasses the owner.
func IsDirect(ctx context.Context) bool { return ctx.Value(directKey{}) != nil }

// RepeatError asks a delegated policy for a new attempt, because a reply broke off after some of its rows were
// yielded. Err is the result if no attempt is left.
type RepeatError struct{ Err error }

func (e *RepeatError) Error() string { return e.Err.Error() }

func (e *RepeatError) Unwrap() error { return e.Err }

// NewDelegated returns the policy in front of a connector that sends each request to the source's owner, whose own
// policy applies the timeout, the limits, retries, hedging and the breaker. Execute passes the Call to that connector
// in the context. bypass may be nil.
func NewDelegated(settings *config.Source, metrics *Metrics, bypass Bypass) *Policy {
	return &Policy{isDelegated: true, bypass: bypass, limits: settings.Limits, metrics: metrics.bindSource(settings.Name)}
}

// GetCall returns the Call of the delegated attempt that ctx belongs to, or the zero Call.
func GetCall(ctx context.Context) Call {
	call, _ := ctx.Value(callKey{}).(Call)
	return call
}

func executeDelegated[T any](ctx context.Context, p *Policy, call Call, attempt func(context.Context) (T, error)) (T, error) {
	if p.bypass != nil {
		if direct := p.bypass.SelectDirectPolicy(call); direct != nil {
			start := time.Now()
			value, err := Execute(context.WithValue(ctx, directKey{}, true), direct, call, attempt)
			if err == nil {
				p.selectEstimator(call).AddSample(time.Since(start))
			}
			if err == nil || !p.bypass.ShouldAskOwner(err) {
				return value, err
			}
		}
	}
	callContext := context.WithValue(ctx, callKey{}, call)
	for repeatCount := 0; ; repeatCount++ {
		start := time.Now()
		value, err := attempt(callContext)
		if err == nil {
			p.selectEstimator(call).AddSample(time.Since(start))
			return value, nil
		}
		repeat, isRepeat := errors.AsType[*RepeatError](err)
		switch {
		case ctx.Err() != nil:
			return value, ctx.Err()
		case !isRepeat:
			return value, err
		case repeatCount == maxRepeatCount:
			return value, repeat.Err
		}
	}
}
