package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fedsearch/fedsearch/internal/base/fairqueue"
)

const (
	// maxAccountCount exceeds the number of callers that are active at once, at about 200 bytes each.
	maxAccountCount = 8192
	// usageHalfLife is the time after which half of a caller's usage is forgotten.
	usageHalfLife = time.Second
	// costSmoothingCount is the number of requests over which an estimate follows a change.
	costSmoothingCount = 16
)

// account holds what is known about one caller.
type account struct {
	// estimatedCost is the mean of the last costCount requests.
	estimatedCost time.Duration
	costCount     int
	// usage is the cost that was admitted up to usageTime, with decay. queuedCost is that of the waiters.
	usage      float64
	usageTime  time.Time
	queuedCost time.Duration
	hasRanks   bool
}

func (a *account) getUsage(now time.Time) float64 {
	// Decaying in steps spares most scans of the queue the exponential.
	if elapsed := now.Sub(a.usageTime); elapsed >= controlInterval {
		a.usage, a.usageTime = a.usage*math.Exp2(-float64(elapsed)/float64(usageHalfLife)), now
	}
	return a.usage
}

func (a *account) recordCost(cost time.Duration) {
	a.costCount = min(a.costCount+1, costSmoothingCount)
	a.estimatedCost += (cost - a.estimatedCost) / time.Duration(a.costCount)
}

type waiter struct {
	account *account
	// cost is estimated from the caller's last requests unless it is set. rank is that of DrawRank, or zero.
	cost        time.Duration
	rank        uint64
	arrivalTime time.Time
	entry       *fairqueue.Entry[*waiter]
	// done is nil until a goroutine waits. It is closed once isFinished and err are set.
	done       chan struct{}
	isFinished bool
	err        error
}

// queue serves the caller that has used the least CPU first. Gate.mutex guards it.
type queue struct {
	waiters fairqueue.Queue[*waiter]
	// cost is the sum of the waiters' costs.
	cost     time.Duration
	accounts *simplelru.LRU[string, *account]
	// allCallers supplies the estimate of a caller that has none.
	allCallers account
}

func newQueue() queue {
	accounts, _ := simplelru.NewLRU[string, *account](maxAccountCount, nil) // It fails only for a size below 1.
	return queue{accounts: accounts, allCallers: account{estimatedCost: requestCost}}
}

func (q *queue) getAccount(callerID string, now time.Time) *account {
	owner, isKnown := q.accounts.Get(callerID)
	if !isKnown {
		owner = &account{usageTime: now}
		q.accounts.Add(callerID, owner)
	}
	return owner
}

func (q *queue) recordCost(callerID string, cost time.Duration, now time.Time) {
	q.getAccount(callerID, now).recordCost(cost)
	q.allCallers.recordCost(cost)
}

func (q *queue) estimateCost(owner *account) time.Duration {
	if owner.costCount == 0 {
		return q.allCallers.estimatedCost
	}
	return owner.estimatedCost
}

func (q *queue) push(callerID string, pending *waiter, now time.Time) {
	owner := q.getAccount(callerID, now)
	pending.account, pending.cost, pending.arrivalTime = owner, cmp.Or(pending.cost, q.estimateCost(owner)), now
	pending.entry = q.waiters.Push(callerID, pending)
	q.cost += pending.cost
	owner.queuedCost += pending.cost
	owner.hasRanks = owner.hasRanks || pending.rank > 0
}

// remove ends the wait of pending with err, unless it has ended.
func (q *queue) remove(pending *waiter, err error) {
	if !pending.entry.Remove() {
		return
	}
	q.cost -= pending.cost
	pending.account.queuedCost -= pending.cost
	pending.isFinished, pending.err = true, err
	if pending.done != nil {
		close(pending.done)
	}
}

// admitNext admits the oldest waiter of the caller with the least usage, and returns its cost. The queue is not empty.
func (q *queue) admitNext(now time.Time) time.Duration {
	var selected *waiter
	minUsage := math.Inf(1)
	for oldest := range q.waiters.IterateCallers() {
		if usage := oldest.account.getUsage(now); usage < minUsage {
			selected, minUsage = oldest, usage
		}
	}
	selected.account.usage += selected.cost.Seconds()
	q.remove(selected, nil)
	return selected.cost
}

// selectWaiterToRefuse returns a waiter of the caller that uses and asks for the most: that of the highest rank, and then the oldest.
// Refusing the newest would make every admitted request wait for the whole queue. The queue is not empty.
func (q *queue) selectWaiterToRefuse(now time.Time) (selected *waiter) {
	maxDemand := math.Inf(-1)
	for oldest := range q.waiters.IterateCallers() {
		if demand := oldest.account.getUsage(now) + oldest.account.queuedCost.Seconds(); demand > maxDemand {
			selected, maxDemand = oldest, demand
		}
	}
	if selected.account.hasRanks {
		for later := range selected.entry.IterateLater() {
			if later.rank > selected.rank {
				selected = later
			}
		}
	}
	return selected
}

// getOldestTime returns the earliest arrival of a waiter. The queue is not empty.
func (q *queue) getOldestTime() (oldestTime time.Time) {
	for oldest := range q.waiters.IterateCallers() {
		if oldestTime.IsZero() || oldest.arrivalTime.Before(oldestTime) {
			oldestTime = oldest.arrivalTime
		}
	}
	return oldestTime
}
