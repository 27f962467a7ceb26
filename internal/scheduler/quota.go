package scheduler

import (
	"math"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// burstDuration is the part of the rate that may be sent at once.
	burstDuration = 100 * time.Millisecond
	// maxFleetBurst requests absorb the random arrivals at a node whose share of the rate is small.
	maxFleetBurst = 4

	// After a 429 the learned rate starts at learnedRateFraction of what the source accepted. It grows by the factor
	// 2^((t/rateDoublingTime)^2) over the time t for which it holds requests back: slowly near the rate that was refused,
	// and quickly once that no longer applies. It is forgotten learnedRateLifetime after the last 429.
	learnedRateFraction = 0.8
	rateDoublingTime    = 4 * time.Second
	learnedRateLifetime = time.Minute
	// A first refusal may be a passing fault and no quota, so the rate grows quickly until a second one confirms it.
	unconfirmedDoublingTime = time.Second
	// minLearnedRate is needed because quota.acceptedRate decays too fast to measure a rate near one request a second.
	minLearnedRate = 0.6
	// maxGrowthPerRequest keeps a low rate from passing a confirmed quota by two steps before the first refusal has arrived.
	maxGrowthPerRequest = time.Second
	// Each 429 pauses the pages too, so beside readers the rate grows this much more slowly for the sake of bulk work.
	readerGrowthDivisor = 8

	// firstPause follows a 429 without Retry-After. It doubles until a request succeeds.
	firstPause = 200 * time.Millisecond
	// probeInterval separates the requests that test whether a pause longer than the timeout is still needed.
	probeInterval = time.Second
)

// quota paces the requests to a source: by its declared rate, by the rate that its 429 replies reveal, and by the pauses that
// it asks for. queue.mutex guards it.
type quota struct {
	// declaredRate is this node's share of requests_per_second, or +Inf.
	declaredRate float64
	minBurst     float64
	timeout      time.Duration
	// These are the times until which the rate is spent (the generic cell rate algorithm). Pages see only their own requests, so
	// they are sent as if there were no bulk work. Bulk work sees all requests, and so repays what pages took.
	pageSpentTime, spentTime time.Time

	// acceptedRate counts the requests that were not refused, decaying with a time constant of one second since acceptedTime.
	acceptedRate float64
	acceptedTime time.Time
	// learnedRate is zero if there is none. pacedDuration is the t of its growth.
	learnedRate   float64
	pacedDuration time.Duration
	// doublingTime is rateDoublingTime for each second of the last Retry-After, since a longer pause makes a refusal cost more.
	doublingTime time.Duration
	isConfirmed  bool

	// refusal is the failure that began the current pause. The success of a later request clears it.
	refusal                      *source.Error
	pauseStartTime, pauseEndTime time.Time
	// firstRefusalTime is when the refusals since the last success began, or zero.
	firstRefusalTime time.Time
	// lastRefusal is the last failure that asked for a pause. No success clears it.
	lastRefusal *source.Error
}

// setDeclaredRate takes 0 for no limit. The requests that were sent ahead of the previous rate are repaid at the new one.
func (q *quota) setDeclaredRate(requestsPerSecond float64, fleetSize int, now time.Time) {
	previousRate := q.getRate(now)
	q.declaredRate = math.Inf(1)
	q.minBurst = 1
	if requestsPerSecond > 0 {
		q.declaredRate = requestsPerSecond / float64(fleetSize)
		q.minBurst = max(min(q.declaredRate, float64(fleetSize), maxFleetBurst), 1)
	}
	for _, spentTime := range []*time.Time{&q.spentTime, &q.pageSpentTime} {
		if spentTime.After(now) && !math.IsInf(previousRate, 1) {
			*spentTime = now.Add(scale(spentTime.Sub(now), previousRate/q.getRate(now)))
		}
	}
}

// getRate returns the requests per second that may be sent now, or +Inf.
func (q *quota) getRate(now time.Time) float64 {
	if q.learnedRate == 0 || now.Sub(q.pauseStartTime) > learnedRateLifetime {
		return q.declaredRate
	}
	age := float64(q.pacedDuration) / float64(q.doublingTime)
	return min(q.learnedRate*math.Exp2(age*age), q.declaredRate)
}

// isBlocked reports whether the source has asked for a pause that no read can wait for. Only probes are sent then.
func (q *quota) isBlocked(now time.Time) bool {
	return q.refusal != nil && q.refusal.RetryAfter >= q.timeout && now.Sub(q.pauseStartTime) < q.refusal.RetryAfter
}

// getDelay returns the time until a request of class may be sent. It is not positive if that is now.
func (q *quota) getDelay(class Class, now time.Time) time.Duration {
	delay := q.pauseEndTime.Sub(now)
	rate := q.getRate(now)
	if math.IsInf(rate, 1) {
		return delay
	}
	spentTime := q.spentTime
	if class == ClassPage {
		spentTime = q.pageSpentTime
	}
	burst := math.Floor(max(rate*burstDuration.Seconds(), q.minBurst))
	return max(delay, spentTime.Add(-scale(time.Second, (burst-1)/rate)).Sub(now))
}

// charge accounts for a request that is sent now.
func (q *quota) charge(class Class, hasReaders bool, now time.Time) {
	interval := scale(time.Second, 1/q.getRate(now))
	growth := interval
	if q.isConfirmed {
		growth = min(growth, maxGrowthPerRequest)
	}
	isPageHeldBack := class == ClassPage && now.Sub(q.pageSpentTime) < maxTimerLag
	if q.isConfirmed && hasReaders && !isPageHeldBack {
		growth /= readerGrowthDivisor
	}
	q.pacedDuration += growth
	q.spentTime = now.Add(max(q.spentTime.Sub(now), 0) + interval)
	if class == ClassPage {
		q.pageSpentTime = now.Add(max(q.pageSpentTime.Sub(now), 0) + interval)
	}
	q.acceptedRate = q.acceptedRate*computeDecay(now.Sub(q.acceptedTime)) + 1
	q.acceptedTime = now
	if q.isBlocked(now) {
		q.pauseEndTime = now.Add(probeInterval)
	}
}

// recordSuccess ends the pause if the request was sent after it began.
func (q *quota) recordSuccess(sendTime time.Time) {
	// A large reply can end after further pauses have begun. It still shows that the source has a quota, and no outage.
	if sendTime.After(q.firstRefusalTime) {
		q.firstRefusalTime = time.Time{}
	}
	if q.refusal != nil && sendTime.After(q.pauseStartTime) {
		q.refusal = nil
		q.pauseEndTime = time.Time{}
	}
}

// recordRefusal pauses the source after a failure for which asksForPause is true.
func (q *quota) recordRefusal(failure *source.Error, sendTime, now time.Time) {
	q.lastRefusal = failure
	if q.firstRefusalTime.IsZero() {
		q.firstRefusalTime = now
		q.isConfirmed = now.Sub(q.pauseStartTime) <= learnedRateLifetime
	}
	// Requests that were in flight together are refused together. They prolong a pause only by their own Retry-After.
	if q.refusal == nil || sendTime.After(q.pauseStartTime) || failure.RetryAfter > 0 {
		q.refusal = failure
		q.pauseStartTime = now
		q.pauseEndTime = now.Add(q.computePause(now))
	}
	if failure.Code != api.SourceRateLimited {
		return
	}
	q.acceptedRate -= computeDecay(q.acceptedTime.Sub(sendTime))
	// A source that still refuses after a pause, or has accepted nothing for a timeout, is unavailable, which says nothing about its rate.
	if !sendTime.After(q.firstRefusalTime) && !q.isBlocked(now) {
		q.learnedRate = 0
		if q.acceptedRate > computeDecay(q.timeout) {
			q.learnedRate = max(learnedRateFraction*q.acceptedRate, minLearnedRate)
		}
		q.pacedDuration = 0
		q.doublingTime = unconfirmedDoublingTime
		if q.isConfirmed {
			q.doublingTime = scale(rateDoublingTime, max(failure.RetryAfter.Seconds(), 1))
		}
	}
}

// isPacedByGatewayOverload reports whether a pause or a learned rate holds requests back, and stems from a gateway without memory.
func (q *quota) isPacedByGatewayOverload(now time.Time) bool {
	isPaced := q.refusal != nil || q.getRate(now) < q.declaredRate
	return isPaced && q.lastRefusal != nil && source.IsGatewayOverload(q.lastRefusal.Code, q.lastRefusal.Detail)
}

func (q *quota) computePause(now time.Time) time.Duration {
	switch {
	case q.isBlocked(now):
		return probeInterval
	case q.refusal.RetryAfter > 0:
		return q.refusal.RetryAfter
	}
	return min(firstPause+now.Sub(q.firstRefusalTime), probeInterval)
}

// asksForPause is false for a saturated gateway. It takes the requests for which it has CPU, and would be idle during a pause.
func asksForPause(failure *source.Error) bool {
	return failure.RetryAfter > 0 || failure.Code == api.SourceRateLimited && !failure.IsGatewaySaturation()
}

// computeDecay returns the weight in quota.acceptedRate of a request of that age.
func computeDecay(age time.Duration) float64 { return math.Exp(-age.Seconds()) }

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
