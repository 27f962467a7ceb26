package fleet

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	maintenanceInterval = time.Second
	// A node that has served a source as a successor keeps its connections this long after the last request. Those
	// of an exclusive source are closed soon, because they count against the first owner's.
	lingerDuration          = 30 * time.Second
	exclusiveLingerDuration = 2 * time.Second
	// standbyCount successors keep a whole pool. With a third of the fleet down, all are lost for 1 source in 27.
	standbyCount = 2
	// In a fleet of up to maxWholePoolCount nodes each keeps a whole pool, and a source still has fewer connections than from the
	// minimal pools of 200.
	maxWholePoolCount = 32
)

// KeepWarm keeps a link to the source's owner, and the connections to the source that the routing rule needs: a whole pool on the
// owner and, unless the source is exclusive, a whole pool on its standbys and a minimal one on every other node.
func (s *Source) KeepWarm(ctx context.Context) {
	warmer, hasPool := source.As[source.Warmer](s.inner)
	linger := exclusiveLingerDuration
	maxWarmRank := 0
	var directPool, ownerPool poolWarmer
	if !s.isExclusive() {
		linger = lingerDuration
		maxWarmRank = standbyCount
		directPool.setActive(network.MarkMinimal(ctx), warmer, hasPool)
	}
	sharesPool := hasPool && s.sharesPool()
	if sharesPool {
		s.pool.start(ctx, warmer)
	}
	gauge := s.fleet.metrics.ownership.WithLabelValues(s.name)
	var lingerEndTime time.Time
	// The first intervals are short, so that the owners have their connections when the node becomes ready.
	for interval := maintenanceInterval / 32; ctx.Err() == nil; interval = min(2*interval, maintenanceInterval) {
		rank := s.findOwnRank()
		s.forgetOutageIfCutOff()
		hasServed := s.hasServed.Swap(false)
		if hasServed || rank == 0 {
			lingerEndTime = time.Now().Add(linger)
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
		isSmallFleet := !s.isExclusive() && len(s.fleet.view.Load().addresses) <= maxWholePoolCount
		if sharesPool {
			s.updatePool(rank == 0, true)
		} else {
			ownerPool.setActive(ctx, warmer, hasPool && (isSmallFleet || rank <= maxWarmRank || time.Now().Before(lingerEndTime)))
		}
		_ = sleep.For(ctx, interval) // The loop's condition checks ctx.
	}
}

// findOwnRank returns this node's index among the candidates that are not down, or math.MaxInt if it is not a standby. It connects
// to the candidates before that index.
func (s *Source) findOwnRank() int {
	rank := 0
	for _, candidate := range s.getCandidates() {
		if candidate.IsSelf() {
			break
		}
		// A read waits exclusiveSilenceTimeout for a silent owner, which a ping spares it. The shorter wait is not worth the pings.
		if rank == 0 && s.isExclusive() {
			candidate.Ping(maintenanceInterval / 2)
		}
		candidate.Preconnect()
		if !candidate.IsDown() {
			rank++
		}
		if rank > standbyCount {
			return math.MaxInt
		}
	}
	return rank
}

// forgetOutageIfCutOff keeps a node on the smaller side of a partition from concluding that the source hangs. It would otherwise
// cut short the first reads after the partition, before it has replaced its dead connections, and name a healthy source.
func (s *Source) forgetOutageIfCutOff() {
	if !s.policy.HasTimedOut() {
		return
	}
	for _, candidate := range s.getCandidates() {
		candidate.Ping(maintenanceInterval)
	}
	var silentCount, answeringCount int
	for _, peer := range s.fleet.view.Load().peerByAddress {
		if peer.IsSilent(exclusiveSilenceTimeout) {
			silentCount++
		} else if peer.HasAnsweredWithin(2 * maintenanceInterval) {
			answeringCount++
		}
	}
	if silentCount > answeringCount {
		s.policy.ForgetOutage()
	}
}

// poolWarmer runs a connector's KeepWarm while it is active.
type poolWarmer struct {
	cancel context.CancelFunc
	done   sync.WaitGroup
}

func (w *poolWarmer) setActive(ctx context.Context, warmer source.Warmer, isActive bool) {
	if isActive && w.cancel == nil {
		ctx, w.cancel = context.WithCancel(ctx)
		w.done.Go(func() { warmer.KeepWarm(ctx) })
	} else if !isActive && w.cancel != nil {
		w.cancel()
		w.done.Wait()
		w.cancel = nil
	}
}
