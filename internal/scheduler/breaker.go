package scheduler

import (
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// overdueFactor is the margin on a latency before a request counts as overdue.
const overdueFactor = 1.5

// breaker tracks whether the source is silent. It blocks no request, so recovery is seen at once. It only ends reads as soon
// as they are overdue: after one timeout those whose page can go on without the source, and while the source hangs all of them.
type breaker struct {
	mutex   sync.Mutex
	replies replyLog
	outage  outage
	// isProbing is true while one request waits for the whole timeout on behalf of the others.
	isProbing bool
	// probeLatency is the duration of the last probe that was answered. Later reads wait for longer than that, so that a slow but
	// healthy source is not passed over for ever.
	probeLatency time.Duration
}

// replyLog counts what the source has sent to any request.
type replyLog struct {
	// A delivery is a successful reply, or a part of a reply that is too large for a trickle. An event is a delivery or an error.
	eventCount, deliveryCount int64
	// lastSendTime is when the request of the last delivery was sent.
	lastSendTime, lastDeliveryTime time.Time
}

// outage describes the time since the source last sent anything.
type outage struct {
	overdueCount int
	hasTimedOut  bool
	// After hangEndTime the source may have recovered unseen.
	hangEndTime time.Time
	// confirmationTime is when a read last ended, or a probe was last found waiting, because of this outage.
	confirmationTime time.Time
}

func (b *breaker) recordEvent(sendTime time.Time, isDelivery bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replies.eventCount++
	if isDelivery {
		b.replies.deliveryCount++
		b.replies.lastSendTime = sendTime
		b.replies.lastDeliveryTime = time.Now()
	}
	b.outage = outage{}
}

func (b *breaker) getReplyLog() replyLog {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.replies
}

func (b *breaker) hasTimedOut() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.outage.hasTimedOut
}

// startProbe returns false if another probe is running.
func (b *breaker) startProbe() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasProbing := b.isProbing
	b.isProbing = true
	return !wasProbing
}

func (p *Policy) finishProbe(duration time.Duration, err error) {
	b := &p.breaker
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isProbing = false
	switch {
	case err == nil:
		b.probeLatency = duration
	case hasCode(err, api.SourceTimeout) || IsTransient(err):
		b.probeLatency = 0
	default:
		// The page had ended, so the attempt refused the reply. The next read measures how long the whole reply takes.
		b.probeLatency = p.timeout
	}
}

// getOverdueDelay returns the time within which the source usually answers call.
func (p *Policy) getOverdueDelay(call Call) time.Duration {
	estimate := p.selectEstimator(call).GetEstimate()
	delay := scale(estimate.Median+estimate.Spread, overdueFactor)
	if estimate.SampleCount == 0 {
		delay = max(p.timeout/minCheckCount, 2*p.GetLatency())
	}
	return min(max(delay, minOverdueDelay), p.timeout)
}

// checkBreaker records that the source has been silent for longer than it usually takes to answer, and reports whether the read
// should end before its timeout.
func (x *exchange) checkBreaker() bool {
	p := x.policy
	b := &p.breaker
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// One scan sends many reads at once, so they are no independent evidence.
	if !x.isCounted && (!x.call.IsBulk() && x.call.Sequence == 0 || b.outage.hasTimedOut) {
		b.outage.overdueCount++
	}
	x.isCounted = true
	now := time.Now()
	if x.sourceSilence >= p.timeout {
		b.outage.hasTimedOut = true
		b.outage.confirmationTime = now
	}
	// The source may have recovered while no request was sent, so a read waits for at least as long as that gap has lasted.
	isConfirmed := now.Sub(b.outage.confirmationTime)-x.sourceSilence <= x.sourceSilence

	// A source hangs once it has been silent for a whole timeout, and to more reads than a few slow queries would explain.
	isHanging := x.sourceSilence >= p.timeout && b.outage.overdueCount >= minSampleCount || isConfirmed && now.Before(b.outage.hangEndTime)
	if isHanging {
		b.outage.hangEndTime = now.Add(p.timeout)
	}
	if isHanging || isConfirmed && x.call.AllowIncomplete {
		b.outage.confirmationTime = now
		return true
	}
	return x.call.AllowIncomplete && x.call.HasTimedOut && x.sourceSilence >= scale(b.probeLatency, overdueFactor)
}
