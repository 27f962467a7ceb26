package admission

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// A page fails if any of its sites refuses it, so gateways that refused at random would each work for pages that another refuses. The
// node therefore draws one rank for a page, and every gateway refuses the highest ranks first.

// siteLimits apply at a gateway. The longer its queue, the less the refused ranks vary by chance. It sheds until hardly any request is
// refused, because the nodes hold back most of the excess.
var siteLimits = shedLimits{shedWait: 100 * time.Millisecond, shedInterval: 2 * time.Second, shedEndDivisor: 256}

const (
	// sharedCallerID is the caller of the site requests without a costly source. A network address cannot equal it.
	sharedCallerID = "/"
	// A source is costly if it has taken more than this share of the recent CPU time.
	costlySourceShare = 1.0 / 3
	// A backlog of a source is tolerated while its active streams are expected to end within maxDrainTime, so a burst or a stall of the
	// host refuses nothing at a source that is read fast.
	maxDrainTime = 400 * time.Millisecond
)

// ErrCostlySource is the ErrOverloaded of a site request with a costly source. It says nothing about other requests of the same rank.
var ErrCostlySource = fmt.Errorf("a source of the request is costly: %w", ErrOverloaded)

// SourceLoad is the CPU time that one class of the streams of one source takes at a gateway. The mutex of the Gate guards it.
type SourceLoad struct {
	SourceName string
	// CountBacklog returns how many of activeCount streams wait outside the run queue, where they cause no lag. It may be nil.
	CountBacklog func(activeCount int) int
	account
	// activeCount counts the streams that were admitted and have not ended.
	activeCount int
	// ended has a usage of 1 for each stream that has run.
	ended account
}

// isBacklogged leaves a few clients unrefused, as the queue does.
func (l *SourceLoad) isBacklogged(now time.Time) bool {
	if l.activeCount <= minShedCount || l.CountBacklog == nil {
		return false
	}
	streamsPerSecond := l.ended.getUsage(now) * math.Ln2 / usageHalfLife.Seconds()
	return float64(l.activeCount) > streamsPerSecond*maxDrainTime.Seconds() && l.CountBacklog(l.activeCount) > l.activeCount/4
}

// DrawRank returns the positive rank of an admitted page of callerID. It is uniform up to the caller's usage in microseconds, so the
// ranks below any bound give each heavy caller the same CPU time, and a light one all that it asks for.
func (g *Gate) DrawRank(callerID string) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	return 1 + uint64(rand.Float64()*g.queue.getAccount(callerID, now).getUsage(now)*1e6)
}

// AdmitSiteRequest is Admit for a request with a stream for each of loads. The requests for a costly source count as a caller of their
// own, so they get no more CPU time than all others together. A refusal is not delayed, because a node does not repeat it at once.
// Unless it fails, the caller calls EndStream for each of loads.
func (g *Gate) AdmitSiteRequest(ctx context.Context, rank uint64, loads []*SourceLoad) error {
	callerID, cost, isBacklogged := g.classifySiteRequest(loads)
	if isBacklogged && rank > 0 {
		g.metrics.refusals.Inc()
		return ErrCostlySource
	}
	if err := g.waitForDecision(ctx, callerID, &waiter{cost: cost, rank: rank}); err != nil {
		if callerID != sharedCallerID && errors.Is(err, ErrOverloaded) {
			return ErrCostlySource
		}
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, load := range loads {
		load.activeCount++
	}
	return nil
}

func (g *Gate) classifySiteRequest(loads []*SourceLoad) (callerID string, cost time.Duration, isBacklogged bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	cost, maxUsage := requestCost, costlySourceShare*g.allSources.getUsage(now)
	costlyName := ""
	for _, load := range loads {
		cost += max(load.estimatedCost, sourceRequestCost)
		isBacklogged = isBacklogged || load.isBacklogged(now)
		if usage := load.getUsage(now); usage > maxUsage {
			costlyName, maxUsage = load.SourceName, usage
		}
	}
	return sharedCallerID + costlyName, min(cost, maxCost), isBacklogged
}

// EndStream reports the CPU time of an admitted stream of load. cost is zero if the stream has not run.
func (g *Gate) EndStream(load *SourceLoad, cost time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if load.activeCount--; cost == 0 {
		return
	}
	now := time.Now()
	load.recordCost(cost)
	load.ended.usage = load.ended.getUsage(now) + 1
	load.usage = load.getUsage(now) + cost.Seconds()
	g.allSources.usage = g.allSources.getUsage(now) + cost.Seconds()
}
