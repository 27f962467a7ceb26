package scheduler

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/fairqueue"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxSkipCount is how many requests of higher classes may pass a waiting class before it gets one, so that none starves.
	maxSkipCount = 7
	// queueTimeoutFactor times the timeout bounds the waits that are normal under load: that of a scan in the queue, and that of a
	// connector for a connection.
	queueTimeoutFactor = 6
	// downloadQueueTimeoutFactor is greater, because a download waits for the end of a whole transfer.
	downloadQueueTimeoutFactor = 20
	// restartTickCount is how many ticks before its timeout a waiter suspends a download without byte ranges.
	restartTickCount = 3
	// untilRelease is a delay that the end of a request ends, and time does not.
	untilRelease = time.Duration(math.MaxInt64)
)

// urgency orders the waiters of one class.
type urgency int

const (
	// urgencyContinuation is a further request of an attempt in flight. It needs only the request rate.
	urgencyContinuation urgency = iota
	// urgencyResumption is the rest of a suspended download, whose client is waiting.
	urgencyResumption
	urgencyNeeded
	urgencySpeculative
	// urgencyExtraSlot only speeds up an attempt that has a slot already.
	urgencyExtraSlot
	urgencyCount
)

// queue admits the requests to one source: by class, then by urgency, then callers in turn.
type queue struct {
	queuedGauge prometheus.Gauge

	mutex sync.Mutex
	// policy is that whose limits apply, or nil in the queue of a PermitQueue. redirectTime is that of the last redirect of a read.
	policy       *Policy
	redirectTime time.Time
	// permits is the PermitQueue that the requests of this queue may wait for, or that has this queue. It is nil without peers.
	permits *PermitQueue
	// share is nil except in the queue of a PermitQueue.
	share *Share
	// slotCount is this node's share of max_concurrency, rounded down so that the fleet never exceeds the limit.
	slotCount int
	// idleFactor realizes a share below one slot as a duty cycle: after a request, the slot stays idle for
	// idleFactor times its duration. The fleet then keeps the limit on average only.
	idleFactor float64
	// pool, unless nil, bounds the requests of each class. It and congestion apply only if max_concurrency is not set.
	pool               source.ConnectionLimiter
	congestion         congestionLimit
	activeCountByClass [classCount]int
	timeout            time.Duration
	// suspendable is the download that may give up its slot, or nil. No download starts while suspendedCount is positive.
	suspendable        *suspendableDownload
	suspendedCount     int
	suspensionRequests chan bool

	quota                                             quota
	window                                            window
	activeCount, activeBulkCount, activeDownloadCount int
	idleEndTime                                       time.Time
	waiters                                           [classCount][urgencyCount]fairqueue.Queue[*waiter]
	waiterCount                                       int
	skipCounts                                        [classCount]int
	timer                                             *time.Timer
}

// grant is the admission of one request.
type grant struct {
	time  time.Time
	class Class
	// byteCount is the part of the window that it holds. precedingBytes were in flight before it.
	byteCount, precedingBytes int
	// activeCount is the number of requests of its class in flight, with this one.
	activeCount            int
	isTrivial, isExtraSlot bool
}

// observation is what a request revealed about the source. The zero value is nothing.
type observation struct {
	isSuccess      bool
	firstByteDelay time.Duration
	receivedBytes  int64
	failure        *source.Error
	// lastSendTime is when the attempt sent its last request.
	lastSendTime time.Time
}

type waiter struct {
	call  *Call
	rank  int64
	entry *fairqueue.Entry[*waiter]
	// done is closed once grant or err is set.
	done  chan struct{}
	grant grant
	err   error
}

func newQueue(limits config.Limits, environment source.Environment, queuedGauge prometheus.Gauge) *queue {
	q := &queue{queuedGauge: queuedGauge, window: newWindow(), suspensionRequests: make(chan bool)}
	q.setLimits(limits, environment)
	return q
}

// setLimits applies to the requests that have not been admitted yet. The mutex is held.
func (q *queue) setLimits(limits config.Limits, environment source.Environment) {
	fleetSize := max(environment.FleetSize, 1)
	q.timeout = environment.Timeout
	q.slotCount = math.MaxInt
	q.idleFactor = 0
	if limits.MaxConcurrency > 0 {
		q.congestion = congestionLimit{}
		q.slotCount = max(limits.MaxConcurrency/fleetSize, 1)
		q.idleFactor = max(float64(fleetSize)/float64(limits.MaxConcurrency)-1, 0)
	}
	now := time.Now()
	q.quota.setDeclaredRate(limits.RequestsPerSecond, fleetSize, now)
	q.quota.timeout = environment.Timeout
	q.dispatch(now)
}

// tryAcquire admits a request that must not wait or displace another.
func (q *queue) tryAcquire(call *Call) (grant, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if q.quota.refusal != nil || !q.canAdmitAtOnce(call.Class, urgencyNeeded, now) {
		return grant{}, false
	}
	return q.admit(call, urgencyNeeded, now), true
}

// acquire waits until a read that was first offered at offerTime may be sent. The caller passes the grant to release.
func (q *queue) acquire(ctx context.Context, call *Call, offerTime time.Time) (grant, error) {
	if call.IsContinuation {
		return q.wait(ctx, call, urgencyContinuation, offerTime)
	}
	if call.IsExtraSlot {
		return q.wait(ctx, call, urgencyExtraSlot, offerTime)
	}
	if call.IsResumption {
		defer time.AfterFunc(maxResumptionDelay, q.prioritizeResumption).Stop()
		return q.wait(ctx, call, urgencyResumption, offerTime)
	}
	if call.Needed != nil {
		return q.wait(ctx, call, urgencySpeculative, offerTime)
	}
	return q.wait(ctx, call, urgencyNeeded, offerTime)
}

// acquirePermit is acquire for a request from which this queue learns nothing.
func (q *queue) acquirePermit(ctx context.Context, call Call) (release func(), err error) {
	admitted, err := q.acquire(ctx, &call, time.Now())
	if err != nil {
		return nil, err
	}
	if call.IsContinuation {
		return func() {}, nil
	}
	return func() { q.release(admitted, observation{}) }, nil
}

func (q *queue) wait(ctx context.Context, call *Call, level urgency, offerTime time.Time) (grant, error) {
	if ctx.Err() != nil {
		return grant{}, ctx.Err()
	}
	q.mutex.Lock()
	now := time.Now()
	switch {
	case q.canAdmitAtOnce(call.Class, level, now):
		defer q.mutex.Unlock()
		return q.admit(call, level, now), nil
	case call.AllowIncomplete && q.quota.isBlocked(now):
		defer q.mutex.Unlock()
		return grant{}, q.quota.refusal
	}
	pending := &waiter{call: call, rank: call.computeRank(offerTime), done: make(chan struct{})}
	q.insert(pending, level)
	q.waiterCount++
	q.dispatch(now)
	timeout, permits := q.timeout, q.permits
	q.mutex.Unlock()

	q.queuedGauge.Inc()
	defer q.queuedGauge.Dec()
	defer profile.FromContext(ctx).StartQueue().End()
	q.waitUntilDone(ctx, pending, level, timeout, permits)
	return pending.grant, pending.err
}

// waitUntilDone counts the time in ticks, so that a pause of this process does not count. Nor does a change of the owner.
// A waiter behind requests on a silent path gets up to two further timeouts: one until they are redirected, and one for the backlog.
func (q *queue) waitUntilDone(ctx context.Context, pending *waiter, level urgency, timeout time.Duration, permits *PermitQueue) {
	var needed <-chan struct{}
	if level == urgencySpeculative {
		needed = pending.call.Needed
	}
	ticker := time.NewTicker(max(timeout/minCheckCount, 1))
	defer ticker.Stop()
	maxTickCount := minCheckCount * getQueueTimeoutFactor(pending.call, level)
	var timeoutErr error = &source.Error{Code: api.SourceRateLimited, Detail: "more requests are waiting than the source can serve in time"}
	hasExceededWholeRate, startTime := false, time.Now()
	for tickCount := 0; ; {
		select {
		case <-pending.done:
			return
		case <-needed:
			needed = nil
			q.promote(pending)
		case <-ctx.Done():
			q.abandon(pending, ctx.Err())
			return
		case <-ticker.C:
			if pending.call.Class <= ClassScan {
				// A restart fails if the source renders the original anew, so only a waiter that is about to fail asks for one.
				q.suspendDownload(tickCount >= cmp.Or(maxTickCount, minCheckCount*queueTimeoutFactor)-restartTickCount)
			}
			isReduced, isSuspended := permits.checkShare()
			if isReduced {
				timeoutErr = permits.reducedShareErr
			}
			if isSuspended {
				continue
			}
			isRateReduced, exceedsWholeRate := permits.checkRate()
			hasExceededWholeRate = hasExceededWholeRate || exceedsWholeRate
			tickCount++
			isOverdue := maxTickCount > 0 && tickCount >= maxTickCount
			if isOverdue && (tickCount >= maxTickCount+2*minCheckCount || !q.isWaitingForRedirect(startTime)) {
				if isRateReduced && !hasExceededWholeRate {
					timeoutErr = permits.reducedShareErr
				}
				q.abandon(pending, q.attributeTimeout(timeoutErr))
			}
		}
	}
}

// attributeTimeout returns the refusal of an overloaded gateway if that has slowed the queue, and otherwise timeoutErr.
func (q *queue) attributeTimeout(timeoutErr error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.quota.isPacedByGatewayOverload(time.Now()) {
		return q.quota.lastRefusal
	}
	return timeoutErr
}

// getQueueTimeoutFactor returns how many timeouts a waiter may wait, or 0 for no limit. Overload is shed by refusing the first
// read of a page. What follows a read that was admitted is served, and nobody waits for background work.
func getQueueTimeoutFactor(call *Call, level urgency) int {
	switch {
	case level == urgencyContinuation || level == urgencyExtraSlot:
		return 0
	case call.Sequence > 0 || call.Class == ClassBackground || call.Class == ClassScan && call.IsFollowUp:
		return 0
	case call.Class == ClassScan:
		return queueTimeoutFactor
	case call.Class == ClassDownload:
		return downloadQueueTimeoutFactor
	}
	return 1
}

func (q *queue) insert(pending *waiter, level urgency) {
	pending.entry = q.waiters[pending.call.Class][level].Insert(pending.call.Caller, pending.rank, pending)
}

func (q *queue) promote(pending *waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasQueued := pending.entry.Remove()
	if wasQueued {
		q.insert(pending, urgencyNeeded)
	}
}

// abandon fails pending with err, unless it is done already.
func (q *queue) abandon(pending *waiter, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasQueued := pending.entry.Remove()
	if wasQueued {
		q.finish(pending, err)
	}
}

// finish wakes a waiter that has left the queue.
func (q *queue) finish(pending *waiter, err error) {
	q.waiterCount--
	pending.err = err
	close(pending.done)
}

// release ends a request, and learns from it.
func (q *queue) release(admitted grant, observed observation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	q.activeCount--
	q.activeCountByClass[admitted.class]--
	duration := now.Sub(admitted.time)
	if admitted.class == ClassDownload {
		q.activeDownloadCount--
		duration = observed.firstByteDelay // A multiple of the transfer would refuse pages for minutes.
	} else if admitted.class != ClassPage {
		q.activeBulkCount--
		if !admitted.isExtraSlot {
			q.window.remove(admitted, now)
		}
	}
	q.idleEndTime = now.Add(scale(duration, q.idleFactor))
	switch {
	case observed.isSuccess:
		q.quota.recordSuccess(observed.lastSendTime)
		q.window.recordSuccess(admitted, observed, now)
		if admitted.class == ClassPage && q.slotCount == math.MaxInt {
			q.congestion.recordReply(admitted, observed.firstByteDelay, q.timeout, now)
		}
	case observed.failure != nil && asksForPause(observed.failure):
		q.quota.recordRefusal(observed.failure, observed.lastSendTime, now)
		if q.quota.isBlocked(now) {
			q.refuseWaiters(observed.failure)
		}
	}
	q.dispatch(now)
}

func (q *queue) refuseWaiters(err error) {
	for class := range classCount {
		for level := range urgencyCount {
			for waiters := &q.waiters[class][level]; waiters.Len() > 0; {
				pending, _ := waiters.Pop()
				q.finish(pending, err)
			}
		}
	}
}
