package site

import (
	"math"
	"sync"
	"time"
)

const (
	// A refusal moves the bound by refusalWeight toward refusedRankMargin times its rank. The refused ranks lie between the gateway's
	// bound and this one, so about a fifth more is sent than the gateway takes, and it stays busy.
	refusalWeight, refusedRankMargin = 0.25, 1.1
	// That bound doubles in each rankDoublingTime, and ends after throttleLifetime without a refusal.
	rankDoublingTime, throttleLifetime = 1500 * time.Millisecond, 2 * time.Second
)

// Throttle holds the Request.Rank above which a saturated site is expected to refuse a page. The node then refuses that page
// before it costs any site a request. The zero value allows every rank. It is safe for concurrent use.
type Throttle struct {
	mutex sync.Mutex
	// maxRank was the bound at refusalTime.
	maxRank     float64
	refusalTime time.Time
}

// allowsRank is true for a nil Throttle.
func (t *Throttle) allowsRank(rank uint64) bool {
	if t == nil || rank == 0 {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(rank) <= t.getMaxRank(time.Now())
}

func (t *Throttle) recordRefusal(rank uint64) {
	if t == nil || rank == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	maxRank := refusedRankMargin * float64(rank)
	if current := t.getMaxRank(now); !math.IsInf(current, 1) {
		maxRank = current + refusalWeight*(maxRank-current)
	}
	t.maxRank, t.refusalTime = maxRank, now
}

func (t *Throttle) getMaxRank(now time.Time) float64 {
	age := now.Sub(t.refusalTime)
	if age >= throttleLifetime {
		return math.Inf(1)
	}
	return t.maxRank * math.Exp2(float64(age)/float64(rankDoublingTime))
}
