package scheduler

import (
	"slices"
	"time"
)

// The functions of this file choose the next request. Their caller holds queue.mutex.

func (q *queue) hasWaiters(class Class) bool {
	for level := range urgencyCount {
		if q.waiters[class][level].Len() > 0 {
			return true
		}
	}
	return false
}

// getEffectiveClass returns ClassPage for a class whose turn it is because it was passed too often.
func (q *queue) getEffectiveClass(class Class) Class {
	if q.skipCounts[class] >= maxSkipCount {
		return ClassPage
	}
	return class
}

// getDelay returns the time until a request may be sent, or untilRelease. It is not positive if that is now.
func (q *queue) getDelay(class Class, level urgency, now time.Time) time.Duration {
	if q.isSuspended(now) {
		return untilRelease
	}
	delay := q.quota.getDelay(q.getEffectiveClass(class), now)
	if level == urgencyContinuation {
		return delay
	}
	if !q.hasFreeSlot(class, now) || class == ClassDownload && level != urgencyResumption && q.suspendedCount > 0 {
		return untilRelease
	}
	if level == urgencyExtraSlot {
		return 0
	}
	return max(delay, q.idleEndTime.Sub(now), q.window.getDelay(class, now))
}

// hasFreeSlot keeps a quarter of the slots, rounded up, for pages while there are any. Downloads always leave that quarter,
// because no page can wait for their end. Nor can other bulk work, so one such read may use it.
func (q *queue) hasFreeSlot(class Class, now time.Time) bool {
	bulkSlotCount := max(q.slotCount-(q.slotCount-1)/4-1, 1)
	switch {
	case q.pool != nil && q.activeCountByClass[class] >= q.pool.GetConnectionLimit():
		return false
	case class == ClassPage && q.congestion.isReached(q.activeCountByClass[class]):
		return false
	case q.share != nil && class != ClassDownload && q.activeCount == q.activeDownloadCount && q.activeCount < q.share.UnclaimedSlotCount:
		return true
	case q.activeCount >= q.slotCount || class == ClassDownload && q.activeDownloadCount >= bulkSlotCount:
		return false
	case class == ClassPage || !q.window.background.hasReaders(now) || class != ClassDownload && q.activeBulkCount == 0:
		return true
	}
	return q.activeBulkCount+q.activeDownloadCount < bulkSlotCount
}

// canAdmitAtOnce first serves the waiters that are due, so that a new request passes none of them.
func (q *queue) canAdmitAtOnce(class Class, level urgency, now time.Time) bool {
	q.dispatch(now)
	return q.getDelay(class, level, now) <= 0
}

// admit accounts for a request that is sent now.
func (q *queue) admit(call *Call, level urgency, now time.Time) grant {
	if level != urgencyExtraSlot {
		q.quota.charge(q.getEffectiveClass(call.Class), q.window.background.hasReaders(now), now)
	}
	q.skipCounts[call.Class] = 0
	for lower := call.Class + 1; lower < classCount && q.waiterCount > 0; lower++ {
		if q.hasWaiters(lower) && q.window.getDelay(lower, now) <= 0 {
			q.skipCounts[lower]++
		}
	}
	admitted := grant{time: now, class: call.Class, isExtraSlot: level == urgencyExtraSlot}
	if level == urgencyContinuation {
		return admitted
	}
	q.activeCount++
	q.activeCountByClass[call.Class]++
	admitted.activeCount = q.activeCountByClass[call.Class]
	if call.Class == ClassDownload {
		q.activeDownloadCount++
	} else if call.IsBulk() {
		q.activeBulkCount++
		if !admitted.isExtraSlot {
			q.window.add(call, &admitted)
		}
	}
	return admitted
}

// dispatch admits the waiters that may be sent now, and sets the timer if only time keeps another waiting.
func (q *queue) dispatch(now time.Time) {
	var delay time.Duration
	for q.waiterCount > 0 && delay <= 0 {
		delay = q.admitNext(now)
	}
	switch {
	case q.waiterCount == 0 || delay == untilRelease:
	case q.timer != nil:
		q.timer.Reset(delay)
	default:
		q.timer = time.AfterFunc(delay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.dispatch(time.Now())
		})
	}
}

// admitNext admits the first waiter that may be sent now and returns 0. Otherwise it returns the least delay of a waiter.
func (q *queue) admitNext(now time.Time) time.Duration {
	// A class that was passed maxSkipCount times goes first.
	order := [classCount]Class{ClassPage, ClassScan, ClassBackground, ClassDownload}
	slices.SortStableFunc(order[:], func(left, right Class) int {
		return min(q.skipCounts[right]/maxSkipCount, 1) - min(q.skipCounts[left]/maxSkipCount, 1)
	})
	minDelay := untilRelease
	for _, class := range order {
		for level := range urgencyCount {
			waiters := &q.waiters[class][level]
			if waiters.Len() == 0 {
				continue
			}
			if delay := q.getDelay(class, level, now); delay > 0 {
				minDelay = min(minDelay, delay)
				continue
			}
			pending, _ := waiters.Pop()
			pending.grant = q.admit(pending.call, level, now)
			q.finish(pending, nil)
			return 0
		}
	}
	return minDelay
}
