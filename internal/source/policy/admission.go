package policy

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/base/fairqueue"
	"github.com/fedsearch/fedsearch/internal/config"
)

// bulkGrantInterval gives a bulk request every fourth slot while cheap requests of equal urgency wait.
const bulkGrantInterval = 4

// admissionQueue enforces this node's share of a source's limits. A nil queue admits every request.
type admissionQueue struct {
	// slotCount is the share of max_concurrency, rounded down so that the fleet never exceeds the limit.
	slotCount int
	// idleFactor realizes a share below one slot as a duty cycle: after a request, the slot stays idle for
	// idleFactor times its duration. The fleet then keeps the limit on average only.
	idleFactor  float64
	rateLimiter *rate.Limiter
	queuedGauge prometheus.Gauge

	mutex               sync.Mutex
	activeCount         int
	idleEndTime         time.Time
	needed, speculative urgencyClass
	waiterCount         int
	timer               *time.Timer
}

// waiter is one call in a fairQueue.
type waiter struct {
	caller  string
	granted chan struct{}
	entry   *fairqueue.Entry[*waiter]
}

type fairQueue = fairqueue.Queue[*waiter]

// urgencyClass holds the waiters of one urgency.
type urgencyClass struct {
	cheap, bulk fairQueue
	grantCount  int
}

func newAdmissionQueue(limits config.Limits, fleetSize int, queuedGauge prometheus.Gauge) *admissionQueue {
	if limits == (config.Limits{}) {
		return nil
	}
	fleetSize = max(fleetSize, 1)
	q := &admissionQueue{slotCount: math.MaxInt, rateLimiter: rate.NewLimiter(rate.Inf, 1), queuedGauge: queuedGauge}
	if limits.MaxConcurrency > 0 {
		q.slotCount = max(limits.MaxConcurrency/fleetSize, 1)
		q.idleFactor = max(float64(fleetSize)/float64(limits.MaxConcurrency)-1, 0)
	}
	if share := limits.RequestsPerSecond / float64(fleetSize); share > 0 {
		// The burst is 100 ms of the share. In a large fleet, whose nodes burst independently, up to 4 requests
		// absorb the random arrivals that would otherwise queue far below the limit.
		burst := max(share/10, min(share, float64(fleetSize), 4), 1)
		q.rateLimiter = rate.NewLimiter(rate.Limit(share), int(burst))
	}
	return q
}

// tryAcquire takes a slot if one is free and nobody waits.
func (q *admissionQueue) tryAcquire() bool {
	if q == nil {
		return true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiterCount == 0 && q.takeSlot()
}

// acquire waits for a slot. It returns false if ctx ends first.
func (q *admissionQueue) acquire(ctx context.Context, call Call) bool {
	if ctx.Err() != nil {
		return false
	}
	if q.tryAcquire() {
		return true
	}
	q.queuedGauge.Inc()
	defer q.queuedGauge.Dec()

	w := &waiter{caller: call.Caller, granted: make(chan struct{})}
	needed := call.Needed
	if needed == nil {
		q.enqueue(w, q.needed.selectQueue(call))
	} else {
		q.enqueue(w, q.speculative.selectQueue(call))
	}
	for {
		select {
		case <-w.granted:
			return true
		case <-needed:
			needed = nil
			q.promote(w, q.needed.selectQueue(call))
		case <-ctx.Done():
			q.abandon(w)
			return false
		}
	}
}

// release frees the slot of a request that was sent at sendTime.
func (q *admissionQueue) release(sendTime time.Time) {
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	if q.idleFactor > 0 {
		now := time.Now()
		q.idleEndTime = now.Add(time.Duration(float64(now.Sub(sendTime)) * q.idleFactor))
	}
	q.dispatch()
}

// resize sets the number of slots to the result of compute.
func (q *admissionQueue) resize(compute func(slotCount, activeCount int) int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.slotCount = compute(q.slotCount, q.activeCount)
	q.dispatch()
}

func (q *admissionQueue) enqueue(w *waiter, queue *fairQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	w.entry = queue.Push(w.caller, w)
	q.waiterCount++
	q.dispatch()
}

func (q *admissionQueue) promote(w *waiter, queue *fairQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if w.entry.Remove() {
		w.entry = queue.Push(w.caller, w)
	}
}

// abandon removes w, or passes its slot on if it was granted one meanwhile.
func (q *admissionQueue) abandon(w *waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if w.entry.Remove() {
		q.waiterCount--
		return
	}
	q.activeCount--
	q.dispatch()
}

func (q *admissionQueue) takeSlot() bool {
	now := time.Now()
	if q.activeCount >= q.slotCount || now.Before(q.idleEndTime) || !q.rateLimiter.AllowN(now, 1) {
		return false
	}
	q.activeCount++
	return true
}

// dispatch grants slots to waiters, and sets the timer if only time keeps the next one waiting.
func (q *admissionQueue) dispatch() {
	for q.waiterCount > 0 && q.takeSlot() {
		w := q.needed.pop()
		if w == nil {
			w = q.speculative.pop()
		}
		q.waiterCount--
		close(w.granted)
	}
	if q.waiterCount == 0 || q.activeCount >= q.slotCount {
		return
	}
	tokenDelay := time.Duration((1 - q.rateLimiter.Tokens()) / float64(q.rateLimiter.Limit()) * float64(time.Second))
	delay := max(time.Until(q.idleEndTime), tokenDelay, time.Microsecond)
	if q.timer != nil {
		q.timer.Reset(delay)
		return
	}
	q.timer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.dispatch()
	})
}

func (c *urgencyClass) selectQueue(call Call) *fairQueue {
	if call.IsBulk() {
		return &c.bulk
	}
	return &c.cheap
}

// pop returns the next waiter, or nil.
func (c *urgencyClass) pop() *waiter {
	first, second := &c.cheap, &c.bulk
	if c.grantCount++; c.grantCount%bulkGrantInterval == 0 {
		first, second = second, first
	}
	w, isFound := first.Pop()
	if !isFound {
		w, _ = second.Pop()
	}
	return w
}
