// Package policy decides when a request to a source is sent, repeated and abandoned. It applies the timeout,
// retries, hedging, the node's share of the source's limits, backoff and the circuit breaker to any connector.
package policy

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Policy holds what one node knows about one source. It is safe for concurrent use and owns no goroutine.
type Policy struct {
	// OnStall, if set before the first call, runs when the source has been silent for half the time that makes a hang.
	OnStall func()

	timeout time.Duration
	hedging config.Hedging
	limits  config.Limits
	metrics *sourceMetrics
	// isDelegated is true for a policy of NewDelegated.
	isDelegated bool
	bypass      Bypass

	queue    *admissionQueue
	bulkGate *bulkGate
	backoff  backoff
	breaker  breaker

	// Bulk requests move far more bytes than cheap ones, so each class has its own estimate.
	cheapLatency, bulkLatency latencyEstimator

	retryBudget, hedgeBudget, spuriousHedgeBudget *budget
}

// New returns the policy for one source.
func New(settings *config.Source, environment source.Environment, metrics *Metrics) *Policy {
	sourceMetrics := metrics.bindSource(settings.Name)
	return &Policy{
		timeout:             environment.Timeout,
		hedging:             settings.Hedging,
		limits:              settings.Limits,
		metrics:             sourceMetrics,
		queue:               newAdmissionQueue(settings.Limits, environment.FleetSize, sourceMetrics.queued),
		bulkGate:            newBulkGate(sourceMetrics.queued),
		retryBudget:         newBudget(retryRatio, retryBurst),
		hedgeBudget:         newBudget(hedgeRatio, hedgeBurst),
		spuriousHedgeBudget: newBudget(spuriousHedgeRatio, spuriousHedgeBurst),
	}
}

// Execute calls attempt until one call succeeds or the policy gives up.
//
// attempt must return promptly once its context is done. Attempts may run concurrently, and a hedge or a
// breaker probe may outlive Execute, so each must write only to state of its own. The results of attempts that
// lose are dropped.
//
// The error is ctx.Err() if ctx ended the call. Otherwise it is a *source.Error, or an error of another type
// that attempt returned, which is never retried.
func Execute[T any](ctx context.Context, p *Policy, call Call, attempt func(context.Context) (T, error)) (T, error) {
	var value T
	var err error
	switch {
	case p.isDelegated:
		return executeDelegated(ctx, p, call, attempt)
	case p.breaker.isHanging() || call.AllowIncomplete && (call.HasTimedOut || p.breaker.isOpen.Load()):
		value, err = executeSuspect(ctx, p, call, attempt)
	default:
		value, err = executeWithRetries(ctx, p, call, p.timeout, attempt)
	}
	if failure, ok := errors.AsType[*source.Error](err); ok {
		p.RecordFailure(failure.Code)
	}
	return value, err
}

// GetLatency returns the median latency of recent requests, or 0 if none has succeeded.
func (p *Policy) GetLatency() time.Duration {
	if median := p.cheapLatency.getEstimate().median; median > 0 {
		return median
	}
	return p.bulkLatency.getEstimate().median
}

// GetDeclaredLimits returns the source's configured limits, which are the same on every node.
func (p *Policy) GetDeclaredLimits() config.Limits { return p.limits }

// RecordFailure counts a fault that was found outside Execute.
func (p *Policy) RecordFailure(code api.SourceCode) {
	p.metrics.failures.WithLabelValues(string(code)).Inc()
}

func (p *Policy) selectEstimator(call Call) *latencyEstimator {
	if call.IsBulk() {
		return &p.bulkLatency
	}
	return &p.cheapLatency
}

func hasCode(err error, code api.SourceCode) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.Code == code
}

// runAttempt sends one request that the queue has admitted, and learns from its outcome.
func runAttempt[T any](ctx context.Context, p *Policy, call Call, attempt func(context.Context) (T, error)) (T, error) {
	p.metrics.requests.Inc()
	p.metrics.inFlight.Inc()
	start := time.Now()
	defer func() {
		p.metrics.inFlight.Dec()
		p.queue.release(start)
	}()

	value, err := attempt(ctx)
	// An attempt that rejects the rows, or that outlives the memory of its page, has still received a reply.
	if err == nil || ctx.Err() == nil && !hasCode(err, api.SourceTimeout) {
		p.breaker.recordReply()
	}
	if err == nil {
		latency := time.Since(start)
		p.metrics.latency.Observe(latency.Seconds())
		p.selectEstimator(call).addSample(latency)
		p.backoff.recordSuccess(start)
		if !call.IsBulk() {
			p.bulkGate.adjust(p.cheapLatency.getEstimate())
		}
	} else if failure, ok := errors.AsType[*source.Error](err); ok {
		p.backoff.recordFailure(failure)
	}
	return value, err
}
