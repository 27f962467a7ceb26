package policy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

const (
	minShortTimeout = 100 * time.Millisecond
	// unknownLatencyDivisor derives the short timeout from the full one for a source that never answered.
	unknownLatencyDivisor = 8

	// A source hangs once minOverdueCount calls are overdue and it has answered nothing for minHangDuration and a
	// fifth of the timeout, or for longer if it has recently been that slow. A few slow queries therefore get the
	// whole timeout.
	hangTimeoutDivisor = 5
	minOverdueCount    = 4
	minHangDuration    = time.Second
	minHangSampleCount = 4
)

// breaker tracks whether the source is timing out. It blocks no request, so recovery is seen at once. It only
// shortens timeouts: after one timeout those of calls whose page can go on without the source, and while the source
// hangs those of all calls.
type breaker struct {
	isOpen     atomic.Bool
	replyCount atomic.Uint64
	// isProbing is true while one call waits for the whole timeout on behalf of the others.
	isProbing atomic.Bool
	// slowLatency is the latency, in nanoseconds, of the last probe that succeeded after its short timeout.
	// It lengthens the short timeout of suspect calls, so that a slow but healthy source is not passed over for ever.
	slowLatency atomic.Int64

	// hasOutage lets calls skip the mutex while outage is zero.
	hasOutage atomic.Bool
	mutex     sync.Mutex
	outage    outage
}

// outage describes the overdue calls since the source's last reply.
type outage struct {
	overdueCount int
	// expiryTime follows the last sight of an overdue call. After it the source may have recovered unseen.
	startTime, expiryTime time.Time
	isStall, isHang       bool
}

func (b *breaker) recordReply() {
	b.replyCount.Add(1)
	b.isOpen.Store(false)
	if b.hasOutage.Load() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.outage = outage{}
		b.hasOutage.Store(false)
	}
}

// recordTimeout opens the breaker unless the source has replied since replyCount was read.
func (b *breaker) recordTimeout(replyCount uint64) {
	if b.replyCount.Load() == replyCount {
		b.isOpen.Store(true)
	}
}

func (b *breaker) isHanging() bool {
	if !b.hasOutage.Load() {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.outage.isHang && time.Now().Before(b.outage.expiryTime)
}

// recordOverdue notes that the source has sent no reply to anyone since silenceTime. isNew is true once for each call
// that counts as evidence.
func (p *Policy) recordOverdue(silenceTime time.Time, replyCount uint64, isNew bool) {
	b, now := &p.breaker, time.Now()
	cheap, bulk := p.cheapLatency.getEstimate(), p.bulkLatency.getEstimate()
	hangDuration := max(minHangDuration, p.timeout/hangTimeoutDivisor, max(cheap.maximum, bulk.median)*3/2)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The flag is set first, so that a concurrent reply either clears the outage or is seen here.
	if b.hasOutage.Store(true); b.replyCount.Load() != replyCount {
		return
	}
	if now.After(b.outage.expiryTime) {
		b.outage = outage{startTime: silenceTime}
	}
	if isNew {
		b.outage.overdueCount++
	}
	isLatencyKnown := cheap.sampleCount >= minHangSampleCount || b.isOpen.Load()
	hasEvidence, silence := isLatencyKnown && b.outage.overdueCount >= minOverdueCount, now.Sub(b.outage.startTime)
	if b.outage.isHang = hasEvidence && silence >= hangDuration; hasEvidence && silence >= hangDuration/2 && !b.outage.isStall {
		if b.outage.isStall = true; p.OnStall != nil {
			go p.OnStall()
		}
	}
	// Until then, only a silence during which a call was overdue throughout counts: cancelled calls prove nothing.
	if b.outage.expiryTime = now.Add(2 * watchdogInterval); b.outage.isHang || b.isOpen.Load() {
		b.outage.expiryTime = now.Add(p.timeout)
	}
}

// getOverdueDelay returns the time within which the source usually answers call.
func (p *Policy) getOverdueDelay(call Call) time.Duration {
	estimate := p.selectEstimator(call).getEstimate()
	latency := estimate.median + estimate.spread
	timeout := latency * 3 / 2
	if latency == 0 {
		timeout = max(p.timeout/unknownLatencyDivisor, 2*p.GetLatency())
	}
	return min(max(timeout, minShortTimeout), p.timeout)
}

// executeSuspect waits only for the short timeout, unless the source answers another call meanwhile. One call at a
// time continues as a background probe.
func executeSuspect[T any](
	ctx context.Context, p *Policy, call Call, attempt func(context.Context) (T, error),
) (T, error) {
	shortTimeout := p.getOverdueDelay(call)
	if call.HasTimedOut {
		shortTimeout = min(max(shortTimeout, time.Duration(p.breaker.slowLatency.Load())*3/2), p.timeout)
	}
	if !p.breaker.isProbing.CompareAndSwap(false, true) {
		if !call.AllowIncomplete {
			// The watchdog ends the call if the source still hangs.
			return executeWithRetries(ctx, p, call, p.timeout, attempt)
		}
		return executeWithRetries(ctx, p, call, shortTimeout, attempt)
	}

	var value, zero T
	var err error
	done := make(chan struct{})
	probeCall := call
	probeCall.isProbe = true
	go func() {
		defer close(done)
		start := time.Now()
		value, err = executeWithRetries(context.WithoutCancel(ctx), p, probeCall, p.timeout, attempt)
		p.finishProbe(time.Since(start), shortTimeout, err)
	}()

	if !sleep(ctx, shortTimeout, done) || !call.AllowIncomplete && !p.breaker.isHanging() && !sleep(ctx, p.timeout, done) {
		return zero, ctx.Err()
	}
	select {
	case <-done:
		return value, err
	default:
		return zero, newTimeoutError(shortTimeout)
	}
}

func (p *Policy) finishProbe(latency, shortTimeout time.Duration, err error) {
	b := &p.breaker
	switch {
	case hasCode(err, api.SourceTimeout):
		b.slowLatency.Store(0)
	case err != nil && !IsTransient(err) && latency >= shortTimeout:
		// The page had ended, so the attempt refused the reply. The next call measures how long the whole reply takes.
		b.slowLatency.Store(int64(p.timeout))
	case err == nil && (latency >= shortTimeout || b.slowLatency.Load() > 0):
		b.slowLatency.Store(int64(latency))
	}
	b.isProbing.Store(false)
}
