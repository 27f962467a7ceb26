package scheduler

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// RecordOutcome implements source.Monitor. The outcome of a call's only request is recorded when the call ends.
func (r *request) RecordOutcome(sendTime time.Time, failure *source.Error) {
	r.mutex.Lock()
	isOnlyRequest := r.admittedCount <= 1
	r.mutex.Unlock()
	if !isOnlyRequest {
		r.read.policy.queue.recordOutcome(sendTime, failure)
	}
}

func (q *queue) recordOutcome(sendTime time.Time, failure *source.Error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	switch {
	case failure == nil:
		q.quota.recordSuccess(sendTime)
	case asksForPause(failure):
		q.quota.recordRefusal(failure, sendTime, now)
	}
	q.dispatch(now)
}
