// Package admission starts requests at the rate for which the node has CPU, and refuses the excess before it costs any.
//
// A probe measures the node's lag (probe.go), from which a controller derives the rate (controller.go). Requests above
// that rate wait in a queue that is fair among callers (queue.go). The gate refuses only while it is shedding, which
// takes a long queue that has lasted. See journal/decisions/admission.md.
package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// Shedding starts with more than minShedCount waiters of which one has waited maxBurstWait, or with more than
	// maxWaiterCount. A few clients therefore wait and are never refused, however slow the node is.
	minShedCount   = 64
	maxBurstWait   = 500 * time.Millisecond
	maxWaiterCount = 1024
	// While shedding, the queue holds what starts within shedWait, and at least minQueueLength requests.
	shedWait       = 25 * time.Millisecond
	minQueueLength = 2
	// Shedding ends after a shedInterval in which less than one in shedEndDivisor requests was refused.
	shedInterval   = 500 * time.Millisecond
	shedEndDivisor = 16
	// A refusal is delayed by about the duration of a page, unless maxDelayedCount others are. An immediate one frees
	// its client to send the next request, and makes the node look the least busy to a balancer. delaysRefusals has the exception.
	refusalDelay    = 250 * time.Millisecond
	maxDelayedCount = 512

	// probeIdleTimeout ends the probe after the last request, so that an idle node does not wake.
	probeIdleTimeout = time.Second
	// streamPause is the most that an export or a count gives way at one checkpoint.
	streamPause = 250 * time.Millisecond
)

// ErrOverloaded means that the node has no CPU for a request.
var ErrOverloaded = errors.New("the node's CPU is saturated")

// shedLimits holds the values of the constants with these names, which differ at a gateway.
type shedLimits struct {
	shedWait, shedInterval time.Duration
	shedEndDivisor         int
}

// Gate is safe for concurrent use.
type Gate struct {
	metrics metrics
	// startProbe makes another goroutine call recordSample until that returns false.
	startProbe func()
	delaySlots *semaphore.Weighted
	limits     shedLimits

	mutex           sync.Mutex
	controller      controller
	queue           queue
	isProbing       bool
	lastRequestTime time.Time
	// allSources has the sum of the usages of each SourceLoad.
	allSources account

	handshakeQueues       *simplelru.LRU[string, *handshakeQueue]
	waitingHandshakeCount atomic.Int64
	shedConnectionCount   atomic.Int64

	isShedding      bool
	lastRefusalTime time.Time
	// requestCount and refusalCount count from shedStartTime.
	shedStartTime              time.Time
	requestCount, refusalCount int
}

// New returns the gate of this process.
func New(registerer prometheus.Registerer) (*Gate, error) {
	lagProbe, err := newProbe()
	if err != nil {
		return nil, err
	}
	g := newGate(registerer)
	g.startProbe = func() { go lagProbe.run(g.recordSample) }
	return g, nil
}

// NewForGateway is New for a process that calls AdmitSiteRequest.
func NewForGateway(registerer prometheus.Registerer) (*Gate, error) {
	g, err := New(registerer)
	if err == nil {
		g.limits = siteLimits
	}
	return g, err
}

func newGate(registerer prometheus.Registerer) *Gate {
	g := &Gate{queue: newQueue(), limits: shedLimits{shedWait, shedInterval, shedEndDivisor}, delaySlots: semaphore.NewWeighted(maxDelayedCount)}
	g.handshakeQueues, _ = simplelru.NewLRU[string, *handshakeQueue](maxAddressCount, nil) // It fails only for a size below 1.
	g.registerMetrics(registerer)
	return g
}

// Admit returns nil when a request of callerID may start. Otherwise the error is ErrOverloaded or that of ctx.
func (g *Gate) Admit(ctx context.Context, callerID string) error {
	err := g.waitForDecision(ctx, callerID, &waiter{})
	if errors.Is(err, ErrOverloaded) && g.delaysRefusals() && g.delaySlots.TryAcquire(1) {
		defer g.delaySlots.Release(1)
		time.Sleep(refusalDelay)
	}
	return err
}

func (g *Gate) waitForDecision(ctx context.Context, callerID string, pending *waiter) error {
	if isWaiting := g.enqueue(callerID, pending); !isWaiting {
		return pending.err
	}
	select {
	case <-pending.done:
		return pending.err
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.queue.remove(pending, ctx.Err())
		return ctx.Err()
	}
}

// enqueue returns false if the request is admitted or refused at once.
func (g *Gate) enqueue(callerID string, pending *waiter) (isWaiting bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if !g.isProbing {
		g.isProbing, g.isShedding = true, false
		g.controller.reset(now)
		g.startProbe()
	}
	g.lastRequestTime = now
	g.requestCount++
	g.queue.push(callerID, pending, now)
	g.dispatch(now)
	if !pending.isFinished {
		pending.done = make(chan struct{})
	}
	return !pending.isFinished
}

// RecordCost reports the CPU time of a request that has ended. The next requests of callerID are charged about as much.
func (g *Gate) RecordCost(callerID string, cost time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.queue.recordCost(callerID, cost, time.Now())
}

// ChargePlan replaces what an admitted request of callerID was charged by cost, once its plan is known. A scan among cheap pages then
// delays the next starts at once, and not by its lag a round trip later.
func (g *Gate) ChargePlan(callerID string, cost time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	owner := g.queue.getAccount(callerID, time.Now())
	excess := cost - g.queue.estimateCost(owner)
	g.controller.charge(excess)
	owner.usage = max(owner.usage+excess.Seconds(), 0)
}

// PauseStream delays an export or a count while requests wait, because its work would otherwise displace them.
func (g *Gate) PauseStream(ctx context.Context) {
	for range streamPause / shedWait {
		if !g.isContended() || sleep.For(ctx, shedWait) != nil {
			return
		}
	}
}

// IsShedding reports whether the gate refuses the requests that exceed its queue.
func (g *Gate) IsShedding() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isProbing && g.isShedding
}

// IsBusy reports whether requests wait for the CPU or are being refused.
func (g *Gate) IsBusy() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isProbing && (g.queue.waiters.Len() > 0 || g.isShedding || g.controller.getCurrentLag(time.Now()) > standingLag)
}

func (g *Gate) isContended() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.waiters.Len() > 0
}

// recordSample reports whether the probe is to go on.
func (g *Gate) recordSample(measured sample) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	g.metrics.lag.Observe(g.controller.recordSample(measured, now).Seconds())
	g.dispatch(now)
	g.isProbing = g.queue.waiters.Len() > 0 || now.Sub(g.lastRequestTime) < probeIdleTimeout
	return g.isProbing
}

// dispatch admits the waiters that the rate allows, and refuses those that exceed the queue.
func (g *Gate) dispatch(now time.Time) {
	for g.queue.waiters.Len() > 0 && g.controller.hasCredit(now) {
		g.controller.charge(g.queue.admitNext(now))
	}
	g.updateShedding(now)
	for g.isShedding && g.queue.waiters.Len() > minQueueLength && g.queue.cost.Seconds() > g.controller.rate*g.limits.shedWait.Seconds() {
		g.queue.remove(g.queue.selectWaiterToRefuse(now), ErrOverloaded)
		g.refusalCount++
		g.lastRefusalTime = now
		g.metrics.refusals.Inc()
	}
}

func (g *Gate) updateShedding(now time.Time) {
	switch waiterCount := g.queue.waiters.Len(); {
	case !g.isShedding:
		g.isShedding = waiterCount > maxWaiterCount ||
			waiterCount > minShedCount && now.Sub(g.queue.getOldestTime()) > maxBurstWait
	case now.Sub(g.shedStartTime) >= g.limits.shedInterval:
		g.isShedding = g.refusalCount*g.limits.shedEndDivisor > g.requestCount
	default:
		return
	}
	g.shedStartTime, g.requestCount, g.refusalCount = now, 0, 0
}
