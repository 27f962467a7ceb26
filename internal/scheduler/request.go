package scheduler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// request is one attempt of a read. It implements source.Monitor.
type request struct {
	read                      *read
	exchange                  *exchange
	grant                     grant
	isHedge, isSlowStartHedge bool
	isRedirected              bool
	// hasOutcome is set by the return of the attempt or by claimRedirect, and the first decides.
	hasOutcome atomic.Bool
	// releasePermit is nil unless the request holds a permit.
	releasePermit func()
	// ownSlot holds a value while a request of the connector uses the slot of grant. It is nil without max_concurrency.
	ownSlot chan struct{}
	// applyCancellation ends the context of the attempt if delayCancellation has kept it alive.
	applyCancellation func()

	mutex                                 sync.Mutex
	sendTime, lastSendTime, firstByteTime time.Time
	progress
	// deliveredBytes is the part of byteCount that the breaker has been told of.
	deliveredBytes int64
	// admittedCount counts the calls of AdmitRequest.
	admittedCount int
	hasEnded      bool
}

// progress is what a request has reported.
type progress struct {
	byteCount int64
	// stepCount counts the further requests that it has sent, and the calls of RecordProgress.
	stepCount int
	// queuedCount counts its waits for the request rate, and suspensionCount those for the connector's own resources.
	queuedCount, suspensionCount int
}

// IsHedge reports whether ctx belongs to an attempt that duplicates another in flight for a reason other than slow start.
func IsHedge(ctx context.Context) bool {
	current, isRequest := source.GetMonitor(ctx).(*request)
	return isRequest && current.isHedge && !current.isSlowStartHedge
}

// run sends the request, learns from its outcome and releases its grant. If the read is redirected, it keeps the grant and has no outcome.
func (r *request) run(ctx context.Context) (outcome result, isRedirected bool) {
	value, err := r.callAttempt(source.WithMonitor(ctx, r))
	if r.hasOutcome.Swap(true) {
		result{value: value, err: err}.release()
		return result{}, true
	}
	return r.finish(ctx, value, err), false
}

// finish is apart from run so that its frame is not on the stack of a request in flight.
func (r *request) finish(ctx context.Context, value any, err error) result {
	p := r.read.policy
	now := time.Now()

	r.mutex.Lock()
	r.hasEnded = true
	duration := now.Sub(r.sendTime)
	observed := observation{isSuccess: err == nil, firstByteDelay: duration, receivedBytes: r.byteCount, lastSendTime: r.lastSendTime}
	if !r.firstByteTime.IsZero() {
		observed.firstByteDelay = r.firstByteTime.Sub(r.sendTime)
	}
	r.mutex.Unlock()

	observed.firstByteDelay = max(observed.firstByteDelay, time.Microsecond)
	if !r.read.call.isShedBy(err) {
		observed.failure, _ = errors.AsType[*source.Error](err)
	}
	if err == nil {
		p.metrics.latency.Observe(duration.Seconds())
		p.selectEstimator(r.read.call).AddSample(duration)
	}
	if err == nil && p.Router != nil && r.grant.class == ClassPage {
		p.Router.ReportPage(observed.firstByteDelay)
	}
	// An attempt that rejects the rows, or that outlives the memory of its page, has still received a reply.
	if err == nil || ctx.Err() == nil && !hasCode(err, api.SourceTimeout) {
		p.breaker.recordEvent(r.grant.time, err == nil)
	}
	if opened, isContent := value.(openedContent); isContent && err == nil && opened.IsRequestInFlight {
		opened.Body = &downloadBody{ReadCloser: opened.Body, release: sync.OnceFunc(func() { r.releaseSlot(observed) })}
	} else {
		r.releaseSlot(observed)
	}
	return result{value: value, err: err, isHedge: r.isHedge}
}

func (r *request) releaseSlot(observed observation) {
	if r.releasePermit != nil {
		r.releasePermit()
	}
	r.read.policy.queue.release(r.grant, observed)
}

// callAttempt turns a panic into an error, so that a reply that trips a parser fails one read and not the node. The panic's value
// may hold row content, so only its type is reported.
func (r *request) callAttempt(ctx context.Context) (value any, err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("a source request panicked with a value of type %T", recovered)
		}
	}()
	p := r.read.policy
	if p.AcquirePermit != nil && r.releasePermit == nil {
		if err := r.acquirePermit(ctx); err != nil {
			return nil, err
		}
	}
	p.metrics.requests.Inc()
	p.metrics.inFlight.Inc()
	defer p.metrics.inFlight.Dec()
	ctx, stop := r.delayCancellation(ctx)
	defer stop()
	return r.read.task.Attempt(ctx)
}

func (r *request) acquirePermit(ctx context.Context) (err error) {
	r.updateQueuedCount(1)
	defer r.updateQueuedCount(-1)
	r.releasePermit, err = r.read.policy.AcquirePermit(ctx, r.read.call)
	return err
}

// updateQueuedCount begins or ends a wait for the request rate.
func (r *request) updateQueuedCount(change int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queuedCount += change
	if change < 0 {
		r.lastSendTime = time.Now()
		if r.admittedCount == 0 {
			r.sendTime = r.lastSendTime
		}
	}
}

// RecordBytes implements source.Monitor.
func (r *request) RecordBytes(byteCount int) {
	r.applyCancellation()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if byteCount <= 0 || r.hasEnded {
		return
	}
	if r.byteCount == 0 {
		r.firstByteTime = time.Now()
	}
	r.byteCount += int64(byteCount)
	// A trickle times out before it has this many bytes, so many trickles do not add up to progress.
	p := r.read.policy
	if float64(r.byteCount-r.deliveredBytes) >= minBytesPerSecond*p.timeout.Seconds() {
		r.deliveredBytes = r.byteCount
		p.breaker.recordEvent(r.grant.time, true)
	}
}

// RecordProgress implements source.Monitor.
func (r *request) RecordProgress() {
	r.applyCancellation()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stepCount++
}

// AdmitRequest implements source.Monitor.
func (r *request) AdmitRequest(ctx context.Context) error {
	r.applyCancellation()
	r.mutex.Lock()
	r.admittedCount++
	isFirst := r.admittedCount == 1
	r.mutex.Unlock()
	if isFirst {
		return ctx.Err()
	}
	r.updateQueuedCount(1)
	defer r.updateQueuedCount(-1)
	defer r.RecordProgress()
	r.read.policy.hasContinuations.Store(true)
	return r.read.waitForRate(ctx)
}

// SuspendTimeout implements source.Monitor.
func (r *request) SuspendTimeout() func() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspensionCount++
	return r.resumeTimeout
}

func (r *request) resumeTimeout() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspensionCount--
}

func (r *request) getProgress() progress {
	if r == nil {
		return progress{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}
