// Package scheduler holds the Policy of each source. It decides when a read is sent, repeated and abandoned, but never
// which reads are made.
//
// Invariant: a source that can make progress does, and a page never waits in this package behind bulk work.
//
// A read waits in one queue (queue.go) until the request rate (quota.go), the concurrency limit and, for bulk work,
// the window of bytes (window.go) admit it. It then has one timeout, which counts only the source's silence
// (exchange.go), its hedges (hedge.go, slow_start_hedge.go) and one retry budget (read.go). While the source hangs, the breaker
// (breaker.go) shortens the timeout. With peers, another node confirms a timeout (redirect.go).
package scheduler

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/latency"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Policy holds what one node knows about one source. It is safe for concurrent use.
type Policy struct {
	// AcquirePermit, if set before the first call, is asked before each request that the queue has admitted. The timeout is
	// suspended while it waits.
	AcquirePermit func(context.Context, Call) (release func(), err error)
	// Router, if set before the first call, may send a read to another node.
	Router Router

	timeout   time.Duration
	hedging   config.Hedging
	limits    config.Limits
	fleetSize int
	// pool is that of the queue.
	pool    source.ConnectionLimiter
	metrics *sourceMetrics

	queue   *queue
	breaker breaker
	// A large reply takes longer than a small one, so each size has its own estimate.
	smallLatency, largeLatency latency.Estimator
	forwardedLatency           latency.Estimator

	retryBudget, hedgeBudget, spuriousHedgeBudget, slowStartBudget *budget
	// hasContinuations is true once an attempt has taken several requests.
	hasContinuations atomic.Bool
}

// New returns the policy for one source.
func New(settings *config.Source, environment source.Environment, metrics *Metrics) *Policy {
	sourceMetrics := metrics.bindSource(settings.Name)
	p := &Policy{
		timeout:             environment.Timeout,
		hedging:             settings.Hedging,
		limits:              settings.Limits,
		fleetSize:           environment.FleetSize,
		metrics:             sourceMetrics,
		queue:               newQueue(settings.Limits, environment, sourceMetrics.queued),
		retryBudget:         newBudget(retryRatio, retryBurst),
		hedgeBudget:         newBudget(hedgeRatio, hedgeBurst),
		slowStartBudget:     newBudget(slowStartHedgeRatio, slowStartHedgeBurst),
		spuriousHedgeBudget: newBudget(spuriousHedgeRatio, spuriousHedgeBurst),
	}
	p.queue.policy = p
	return p
}

// Task is a read and the receiver of its result.
type Task interface {
	// Attempt sends the read once. Its context has a source.Monitor and no deadline, and it must return promptly once that is
	// done. Attempts may run concurrently and may outlive Complete, so each must write only to state of its own. If its value
	// has a method Release, that is called on each successful result that Complete does not receive.
	Attempt(ctx context.Context) (any, error)
	// Complete is called once, mostly on the goroutine of the last attempt. err is ctx.Err() if the context of Start ended the
	// read. Otherwise it is a *source.Error, or an error of another type that Attempt returned, which is never retried.
	Complete(value any, err error)
}

// Start attempts task until one attempt succeeds or the policy gives up. It returns at once, and a read in flight has no
// goroutine but that of its attempt.
func (p *Policy) Start(ctx context.Context, call Call, task Task) {
	go (&read{policy: p, call: call, task: task, callerContext: ctx}).run()
}

// Execute is Start for a caller that waits for the result. attempt is Task.Attempt.
func Execute[T any](ctx context.Context, p *Policy, call Call, attempt func(context.Context) (T, error)) (T, error) {
	task := &blockingTask[T]{attempt: attempt, done: make(chan struct{}, 1)}
	if x := (&read{policy: p, call: call, task: task, callerContext: ctx}).begin(); x != nil {
		go func() {
			growStack(false)
			x.runRequest(&x.original)
		}()
	}
	<-task.done
	return task.value, task.err
}

type blockingTask[T any] struct {
	attempt func(context.Context) (T, error)
	done    chan struct{}
	value   T
	err     error
}

func (t *blockingTask[T]) Attempt(ctx context.Context) (any, error) { return t.attempt(ctx) }

func (t *blockingTask[T]) Complete(value any, err error) {
	t.value, _ = value.(T)
	t.err = err
	t.done <- struct{}{}
}

// Acquire waits until the queue admits one request that another node sends. The caller calls release once, when that
// request has ended.
func (p *Policy) Acquire(ctx context.Context, call Call) (release func(), err error) {
	return p.queue.acquirePermit(ctx, call)
}

// AdoptConnectionLimit makes the reads that exceed the pool of connector wait in the queue, which is fair and has a
// timeout, and not in the pool. Each class may fill the pool, so that no page waits for the slot of a long scan. It
// precedes the first call and InheritQueue, and does nothing under max_concurrency or without a pool.
func (p *Policy) AdoptConnectionLimit(connector source.Connector) {
	if pooled, hasPool := source.As[source.ConnectionLimiter](connector); hasPool && p.limits.MaxConcurrency == 0 {
		p.pool = pooled
		p.ApplyLimits()
	}
}

// InheritQueue makes p share the queue of the policy that it replaces at a reload, so that the reads of both stay within one set of
// limits. It precedes the first call. The limits of previous apply until ApplyLimits.
func (p *Policy) InheritQueue(previous *Policy) { p.queue = previous.queue }

// ApplyLimits makes the queue enforce the limits of p.
func (p *Policy) ApplyLimits() {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.queue.pool, p.queue.policy = p.pool, p
	p.queue.setLimits(p.limits, source.Environment{FleetSize: p.fleetSize, Timeout: p.timeout})
}

// GetLatency returns the median latency of recent requests, or 0 if none has succeeded.
func (p *Policy) GetLatency() time.Duration {
	if median := p.smallLatency.GetEstimate().Median; median > 0 {
		return median
	}
	return cmp.Or(p.largeLatency.GetEstimate().Median, p.forwardedLatency.GetEstimate().Median)
}

// GetReplyLatency returns the median duration of reads like call, or that of the forwarded reads if they take longer.
func (p *Policy) GetReplyLatency(call Call) time.Duration {
	return max(p.selectEstimator(call).GetEstimate().Median, p.forwardedLatency.GetEstimate().Median)
}

// GetDeclaredLimits returns the source's configured limits, which are the same on every node.
func (p *Policy) GetDeclaredLimits() config.Limits { return p.limits }

// GetTimeout returns source_timeout.
func (p *Policy) GetTimeout() time.Duration { return p.timeout }

// RecordFailure counts a fault that was found outside Execute.
func (p *Policy) RecordFailure(code api.SourceCode) {
	p.metrics.failures.WithLabelValues(string(code)).Inc()
}

// RecordRemoteRead counts a read that the source's gateway has scheduled, and whose first rows took duration.
func (p *Policy) RecordRemoteRead(duration time.Duration) {
	p.metrics.requests.Inc()
	p.metrics.latency.Observe(duration.Seconds())
	p.smallLatency.AddSample(duration)
}

func (p *Policy) selectEstimator(call Call) *latency.Estimator {
	if call.expectsLargeReply() {
		return &p.largeLatency
	}
	return &p.smallLatency
}

func hasCode(err error, code api.SourceCode) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.Code == code
}
