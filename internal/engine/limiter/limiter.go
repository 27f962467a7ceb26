// Package limiter holds a node's one budget of memory for pages in flight.
//
// A page is admitted with the memory that its first requests are expected to take, and grows its lease as replies
// arrive. Under pressure the limiter first refuses growth for speculation, then queues new pages briefly, then
// refuses them. A page that holds memory never waits for more, so pages cannot deadlock.
package limiter

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

// The shares of memory_limit, in percent. The rest is for the garbage collector, connections and the program.
const (
	// capacityPercent is the most that pages are admitted against. TrackProcess may lower it.
	capacityPercent = 45
	// hardLimitPercent bounds growth for the replies that admitted pages wait for.
	hardLimitPercent = 55
	// reservePercent is the part of the headroom, from the capacity to the hard limit, that light accounts are admitted against.
	reservePercent = 7
	// minimumSharePercent is divided among the accounts. The cheap pages of each may hold its part, whatever the capacity.
	minimumSharePercent = 2
	// bulkPercent bounds scans and exports together, so that cheap pages always find space.
	bulkPercent = 28
	// They leave at least the capacity divided by cheapReserveDivisor.
	cheapReserveDivisor = 8
	// exportPercent bounds exports, so that scans always find space. They divide exportReadAheadPercent, and the
	// rest is for the replies that they wait for.
	exportPercent          = 22
	exportReadAheadPercent = 20

	// bulkBytesPerCore bounds the bulk class on a node with few cores. It amounts to a scan backlog of a fraction of
	// a second, so that admitted scans finish long before source_timeout.
	bulkBytesPerCore = 64 << 20
	// Pages that hold at most the hard limit divided by idlePagesDivisor let another request exceed that limit.
	idlePagesDivisor = 8
	// largeStepPercent is a growth that only a file takes at once.
	largeStepPercent = 2
	// queuePercent bounds what the plans of the queued pages of each class hold.
	queuePercent = 6

	// PageOverheadBytes is what a page holds before it has sent a request: its plan, two states and a token.
	PageOverheadBytes = 40 << 10
	// MaxWait bounds the time that a page is queued.
	MaxWait = time.Second
)

// ErrOverloaded means that the node has no memory for a page.
var ErrOverloaded = errors.New("the node's memory budget is in use")

// Class separates pages by cost.
type Class int

// The classes, in order of priority.
const (
	// Cheap pages fetch about as many rows as they deliver, whatever the size of those rows.
	Cheap Class = iota
	// Bulk pages scan: they read many rows for each that they deliver.
	Bulk
	// Export leases last for a whole export.
	Export
	// Query leases hold the bound filters of a long query, beside the lease of its page, export or count.
	Query
	// LargeQuery leases replace those that would take much of that class, so that one report locks no word list out.
	LargeQuery
	classCount
)

// Limiter is safe for concurrent use.
type Limiter struct {
	memoryLimit, maxBulkCapacity int64
	metrics                      metrics
	planning                     *planningPool

	mutex               sync.Mutex
	capacity, hardLimit int64
	sample              processSample
	// shortfallBytes is the part of livePercent for which the runtime's limit has no space.
	shortfallBytes int64
	classes        [classCount]class
}

// New returns the limiter of a process that may use memoryLimit bytes.
func New(memoryLimit int64, registerer prometheus.Registerer) *Limiter {
	limiter := &Limiter{memoryLimit: memoryLimit}
	limiter.planning = newPlanningPool(limiter.getShare(planningPercent))
	limiter.maxBulkCapacity = min(limiter.getShare(bulkPercent), int64(runtime.GOMAXPROCS(0))*bulkBytesPerCore)
	for pageClass := range classCount {
		limiter.classes[pageClass] = class{maxPlanBytes: limiter.getShare(queuePercent), accounts: map[string]*account{}}
	}
	limiter.setCapacity(limiter.getShare(capacityPercent))
	limiter.sample.capacity = limiter.capacity
	limiter.registerMetrics(registerer)
	return limiter
}

func (l *Limiter) getShare(percent int64) int64 { return l.memoryLimit * percent / 100 }

// getLiveShare is getShare, less its part of shortfallBytes.
func (l *Limiter) getLiveShare(percent int64) int64 {
	return l.getShare(percent) - l.shortfallBytes*percent/livePercent
}

func (l *Limiter) setCapacity(capacity int64) {
	l.capacity, l.hardLimit = capacity, capacity+l.getLiveShare(hardLimitPercent-capacityPercent)
	l.classes[Cheap].capacity, l.classes[Export].capacity = capacity, capacity*exportPercent/capacityPercent
	l.classes[Bulk].capacity = min(l.getIdleBulkCapacity(), l.maxBulkCapacity)
	l.classes[Query].capacity, l.classes[LargeQuery].capacity = capacity*queryPercent/capacityPercent, capacity*largeQueryPercent/capacityPercent
}

// getIdleBulkCapacity returns the bound on scans and exports while there is no cheap page. When connections have lowered the capacity,
// the bound falls last, or a node that only scans would leave over a third of what remains unused.
func (l *Limiter) getIdleBulkCapacity() int64 {
	return min(l.getShare(bulkPercent), l.capacity-l.capacity/cheapReserveDivisor)
}

// getBulkCapacity returns the bound on scans and exports. It leaves the cheap pages twice what they hold and ask for, up to their share.
func (l *Limiter) getBulkCapacity() int64 {
	cheap := &l.classes[Cheap]
	spareBytes := l.capacity - l.capacity/cheapReserveDivisor - 2*(cheap.used+cheap.queued)
	return max(l.capacity*bulkPercent/capacityPercent, min(l.getShare(bulkPercent), spareBytes))
}

func (l *Limiter) getUsed() int64 {
	return l.classes[Cheap].used + l.classes[Bulk].used + l.classes[Export].used + l.classes[Query].used + l.classes[LargeQuery].used
}

// getHardLimit raises the limit while the other pages hold little, so that the largest file and the longest query are served, also together.
// Both follow from memory_limit, and not from the runtime's limit. Exports do not count, since one may last for hours.
func (l *Limiter) getHardLimit(lease *Lease) int64 {
	otherBytes := l.classes[Cheap].used + l.classes[Bulk].used
	if lease.admitted > 0 && lease.class <= Bulk {
		otherBytes -= lease.granted
	}
	if otherBytes > l.hardLimit/idlePagesDivisor {
		return l.hardLimit
	}
	limit := min(l.hardLimit+l.shortfallBytes*(livePercent+hardLimitPercent-capacityPercent)/livePercent, l.getShare(hardLimitPercent))
	if lease.hasLargeStep && lease.class < Query {
		limit += l.classes[LargeQuery].used
	}
	return limit
}

// hasWaiters leaves out exports, which wait for each other and not for what pages could give up.
func (l *Limiter) hasWaiters() bool { return l.classes[Cheap].queued+l.classes[Bulk].queued > 0 }

// getFreeBytes returns the bytes that pageClass can add without exceeding any capacity. It is negative if one is exceeded.
func (l *Limiter) getFreeBytes(pageClass Class) int64 {
	freeBytes := min(l.capacity-l.getUsed(), l.classes[pageClass].capacity-l.classes[pageClass].used)
	if pageClass == Cheap || pageClass >= Query {
		return freeBytes
	}
	return min(freeBytes, l.getBulkCapacity()-l.classes[Bulk].used-l.classes[Export].used)
}

// canAdmit lets a page whose account would hold less than half of the average use part of the headroom. Accounts
// that fill the node and release nothing, as behind a source that hangs, thus lock no other out, and no memory is
// kept idle for that case.
func (l *Limiter) canAdmit(lease *Lease) bool {
	var reserveBytes int64
	if (lease.class <= Bulk || lease.class == Query) && 2*(lease.account.used+lease.granted)*l.countAccounts() < l.getUsed() {
		reserveBytes = l.getLiveShare(reservePercent)
	}
	return lease.granted <= l.getFreeBytes(lease.class)+reserveBytes || l.fitsMinimumShare(lease, lease.granted)
}

func (l *Limiter) countAccounts() int64 {
	return int64(len(l.classes[Cheap].accounts) + len(l.classes[Bulk].accounts) + len(l.classes[Export].accounts))
}

// fitsMinimumShare reports whether the account of lease may add byteCount bytes although the capacity has fallen below what
// other accounts hold. They may hold it for as long as a source hangs.
func (l *Limiter) fitsMinimumShare(lease *Lease, byteCount int64) bool {
	return lease.class == Cheap && (lease.account.used+byteCount)*l.countAccounts() <= l.getShare(minimumSharePercent) &&
		l.getUsed()+byteCount <= l.getShare(capacityPercent+reservePercent)
}

// FormatAccountID separates a caller's searches by their sources, in any order, so that those that wait for a source
// that hangs do not count against the others.
func FormatAccountID(callerID string, sourceNames []string) string {
	var hash uint64
	for _, name := range sourceNames {
		hash += xxh3.HashString(name)
	}
	return callerID + " " + strconv.FormatUint(hash, 36)
}

// CheckQueue returns ErrOverloaded if not even a cheap page of the account would be queued. It lets a saturated node
// refuse a request before it has planned it.
func (l *Limiter) CheckQueue(accountID string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := &l.classes[Cheap]
	if !queue.isNearlyFull() {
		return nil
	}
	if owner, heaviest := queue.accounts[accountID], queue.selectWaiterToRefuse().lease.account; owner == nil || owner.used+owner.queued < heaviest.used+heaviest.queued {
		return nil
	}
	l.metrics.refusals[Cheap].Inc()
	return ErrOverloaded
}

// Admit returns a lease of up to byteCount bytes. It returns ErrOverloaded at once if the queue is full, or after
// MaxWait. Under pressure, the memory is divided evenly among the values of accountID.
func (l *Limiter) Admit(ctx context.Context, accountID string, pageClass Class, byteCount int64) (*Lease, error) {
	queue := &l.classes[pageClass]
	l.mutex.Lock()
	l.deductNewGoroutines()
	pending := &waiter{lease: Lease{limiter: l, class: pageClass, granted: min(byteCount, queue.capacity/2)}}
	pending.lease.account = queue.acquireAccount(accountID)
	if queue.queued == 0 && l.canAdmit(&pending.lease) {
		queue.grant(&pending.lease)
		l.mutex.Unlock()
		endPlanning(ctx)
		return &pending.lease, nil
	}
	pending.done, pending.planBytes = make(chan struct{}), getPlanBytes(ctx)
	queue.enqueue(pending)
	l.admitWaiters()
	l.mutex.Unlock()
	endPlanning(ctx)
	return l.waitForAdmission(ctx, pending)
}

func (l *Limiter) waitForAdmission(ctx context.Context, pending *waiter) (*Lease, error) {
	startTime := time.Now()
	timer := time.NewTimer(MaxWait)
	defer timer.Stop()
	select {
	case <-pending.done:
	case <-timer.C:
		l.withdraw(pending)
	case <-ctx.Done():
		l.withdraw(pending)
	}
	profile.GetPage(ctx).AddQueueTime(time.Since(startTime))
	if pending.isAdmitted {
		return &pending.lease, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l.metrics.refusals[pending.lease.class].Inc()
	return nil, ErrOverloaded
}

// withdraw refuses pending if it is still queued.
func (l *Limiter) withdraw(pending *waiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.classes[pending.lease.class].refuse(pending)
	l.admitWaiters()
}

// admitWaiters admits queued pages while there is space. Cheap pages go first, except that each other class always
// gets one lease, so that none starves.
func (l *Limiter) admitWaiters() {
	for pageClass := Bulk; pageClass < classCount; pageClass++ {
		if queue := &l.classes[pageClass]; queue.leaseCount == 0 && queue.queued > 0 {
			if next := queue.selectWaiterToAdmit(); l.getUsed()+next.lease.granted <= l.getHardLimit(&next.lease) {
				queue.admit(next)
			}
		}
	}
	for pageClass := range classCount {
		for queue := &l.classes[pageClass]; queue.queued > 0; {
			next := queue.selectWaiterToAdmit()
			if !l.canAdmit(&next.lease) {
				break
			}
			queue.admit(next)
		}
		if l.classes[Cheap].queued > 0 {
			return
		}
	}
}
