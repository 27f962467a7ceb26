// Package outlier finds the slow or failing members of a group whose members should be interchangeable, such as the
// connections of a pool or the peers of a fleet. journal/decisions/gray-failures.md has the measurements.
package outlier

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/latency"
)

const (
	// EjectionScore is the score at which a member is ejected, and the greatest one.
	EjectionScore = 3.0
	// A Detector ejects a member after two failures or three late requests in a row.
	failurePenalty, latePenalty = EjectionScore / 2, 1.0
	// minLateness keeps scheduling noise from making a request late.
	minLateness = 80 * time.Millisecond
)

// Score accumulates the evidence against one member. The member is ejected from when the score reaches EjectionScore until it
// has returned to zero. Score is safe for concurrent use, and its zero value is a healthy member.
type Score struct {
	// isPositive lets a healthy member skip the mutex.
	isPositive, isEjected atomic.Bool

	mutex       sync.Mutex
	value       float64
	penaltyTime time.Time
}

// IsEjected reports whether the member should receive no request but probes.
func (s *Score) IsEjected() bool { return s.isEjected.Load() }

// IsSuspect reports whether the score is above zero.
func (s *Score) IsSuspect() bool { return s.isPositive.Load() }

// Add changes the score by penalty, which may be negative, for a request that was sent at sendTime. It ignores a positive penalty
// for a request that was in flight at the previous one, because a single stall affects all of those.
func (s *Score) Add(penalty float64, sendTime time.Time) {
	if penalty <= 0 && !s.IsSuspect() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if penalty > 0 {
		if sendTime.Before(s.penaltyTime) {
			return
		}
		s.penaltyTime = time.Now()
	}
	s.value = min(max(s.value+penalty, 0), EjectionScore)
	s.isPositive.Store(s.value > 0)
	if s.value == 0 || s.value == EjectionScore {
		s.isEjected.Store(s.value > 0)
	}
}

// Detector scores members by the outcomes of similar requests. A request is late if it takes twice the median of the group, and
// a later one has been answered promptly. So a group that is slow as a whole ejects no member. Detector is safe for concurrent
// use, and its zero value is ready.
type Detector struct {
	latencies latency.Estimator
	// promptSendTime is when the request with the last prompt reply was sent, in Unix nanoseconds.
	promptSendTime atomic.Int64
}

// GetMedian returns the median latency of recent successes, or 0 before the first.
func (d *Detector) GetMedian() time.Duration { return d.latencies.GetEstimate().Median }

// RecordSuccess records the reply to a request that was sent to member at sendTime. A prompt reply clears the score.
func (d *Detector) RecordSuccess(member *Score, sendTime time.Time) {
	age := time.Since(sendTime)
	if d.isOverdue(age) {
		d.penalizeIfOvertaken(member, sendTime)
	} else {
		d.promptSendTime.Store(sendTime.UnixNano())
		member.Add(-EjectionScore, sendTime)
	}
	d.latencies.AddSample(age)
}

// RecordCancellation records a request that ended without a reply, as when its hedge has won.
func (d *Detector) RecordCancellation(member *Score, sendTime time.Time) {
	if d.isOverdue(time.Since(sendTime)) {
		d.penalizeIfOvertaken(member, sendTime)
	}
}

// RecordFailure records an error that another member might not have returned.
func (*Detector) RecordFailure(member *Score, sendTime time.Time) {
	member.Add(failurePenalty, sendTime)
}

func (d *Detector) isOverdue(age time.Duration) bool {
	median := d.GetMedian()
	return median > 0 && age > median+max(median, minLateness)
}

func (d *Detector) penalizeIfOvertaken(member *Score, sendTime time.Time) {
	if d.promptSendTime.Load() > sendTime.UnixNano() {
		member.Add(latePenalty, sendTime)
	}
}
