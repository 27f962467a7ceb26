package site

import (
	"math"
	"sync"
	"time"
)

// journal/decisions/site-overload.md has the measurements behind these values.
const (
	// In each round trip the bound falls by throttleGain times the share of the requests that were refused, less excessShare. The
	// gateway thus has an excess to choose from, and stays busy.
	throttleGain, excessShare = 0.4, 0.1
	// minStepDivisor replaces a lower number of requests in flight, so that one refusal does not decide.
	minStepDivisor = 3
	// At the time t after a refusal the bound has grown by 2^((t/rankDoublingTime)^2). It ends at throttleLifetime.
	rankDoublingTime, throttleLifetime = 1500 * time.Millisecond, 3 * time.Second
)

// Throttle holds the Request.Rank above which a saturated site is expected to refuse a page. The node then refuses that page
// before it costs any site a request. The zero value and nil allow every rank. It is safe for concurrent use.
type Throttle struct {
	mutex sync.Mutex
	// maxRank is the bound without its growth since refusalTime.
	maxRank     float64
	refusalTime time.Time
	// peakRank is the highest rank that was sent up to peakTime, halved for each second of its age.
	peakRank float64
	peakTime time.Time
	// requestCount counts the requests with a rank that are in flight.
	requestCount int
}

func (t *Throttle) allowsRank(rank uint64) bool {
	if t == nil || rank == 0 {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(rank) <= t.getMaxRank(time.Now())
}

// startRequest is followed by endRequest.
func (t *Throttle) startRequest(rank uint64) {
	if t == nil || rank == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.peakRank, t.peakTime = max(t.peakRank*math.Exp2(-now.Sub(t.peakTime).Seconds()), float64(rank)), now
	t.requestCount++
}

func (t *Throttle) endRequest(rank uint64, isRefused bool) {
	if t == nil || rank == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, step := time.Now(), throttleGain/float64(max(t.requestCount, minStepDivisor))
	t.requestCount--
	switch {
	case isRefused:
		t.maxRank, t.refusalTime = min(t.getMaxRank(now), max(t.peakRank, float64(rank)))*(1-step), now
	case now.Sub(t.refusalTime) < throttleLifetime:
		t.maxRank *= 1 + step*excessShare
	}
}

func (t *Throttle) getMaxRank(now time.Time) float64 {
	age := now.Sub(t.refusalTime)
	if age >= throttleLifetime {
		return math.Inf(1)
	}
	ratio := float64(age) / float64(rankDoublingTime)
	return t.maxRank * math.Exp2(ratio*ratio)
}
