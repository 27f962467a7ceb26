package policy

import (
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// overdueFactor is the margin on a latency before a request counts as overdue.
	overdueFactor = 1.5
	// unknownLatencyDivisor derives the overdue delay from the timeout, for a source that has never answered.
	unknownLatencyDivisor = 8

	// A source hangs once minSampleCount reads are overdue and it has sent nothing for minHangDuration and a fifth of the
	// timeout, or for longer if it has recently been that slow. A few slow queries therefore get the whole timeout.
	hangTimeoutDivisor = 5
	minHangDuration    = time.Second
)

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
	probeEndTime time.Time
}

// replyLog counts what the source has sent to any request.
type replyLog struct {
	eventCount, byteCount int64
	// lastSendTime is when the request was sent that received the last bytes.
	lastSendTime time.Time
}

// outage describes the time since the source last sent anything.
type outage struct {
	overdueCount int
	hasTimedOut  bool
	// After hangEndTime the source may have recovered unseen.
	hangEndTime time.Time
}

func (b *breaker) recordReply(sendTime time.Time, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replies = replyLog{eventCount: b.replies.eventCount + 1, byteCount: b.replies.byteCount + int64(byteCount), lastSendTime: sendTime}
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
	b.probeEndTime = time.Now()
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
		delay = max(p.timeout/unknownLatencyDivisor, 2*p.GetLatency())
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
	if x.sourceSilence >= p.timeout {
		b.outage.hasTimedOut = true
	}

	now := time.Now()
	hangDuration := p.getHangDuration(now)
	sampleCount := p.smallLatency.GetEstimate().SampleCount + p.largeLatency.GetEstimate().SampleCount
	hasEvidence := b.outage.overdueCount >= minSampleCount && (sampleCount >= minSampleCount || b.outage.hasTimedOut)
	if hasEvidence && x.sourceSilence >= hangDuration || now.Before(b.outage.hangEndTime) {
		b.outage.hangEndTime = now.Add(p.timeout)
		return true
	}
	hasFailedWalk := x.call.HasTimedOut && x.sourceSilence >= scale(b.probeLatency, overdueFactor)
	return x.call.AllowIncomplete && (b.outage.hasTimedOut || hasFailedWalk)
}

// getHangDuration returns the silence from which the source hangs. The caller holds breaker.mutex.
func (p *Policy) getHangDuration(now time.Time) time.Duration {
	slowLatency := max(p.smallLatency.GetEstimate().Maximum, p.largeLatency.GetEstimate().Median)
	if now.Sub(p.breaker.probeEndTime) < p.timeout {
		slowLatency = max(slowLatency, p.breaker.probeLatency)
	}
	return max(minHangDuration, p.timeout/hangTimeoutDivisor, scale(slowLatency, overdueFactor))
}
