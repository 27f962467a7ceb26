package fleet

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/source/policy"
)

const (
	// A node has a surplus above its share of this many cheap requests a second, and above one a second.
	ownerRequestRate  = 100
	ownerRequestBurst = 10
	// The fleet still sends the owners this many, which show them the latency to which their scans yield.
	sampleRequestRate = 10
	// In a fleet of up to maxDirectFleetSize nodes, direct requests add few connections.
	maxDirectFleetSize = 8
	directRetryDelay   = 2 * time.Second
)

// directPath lets a node send cheap requests to a source without limits itself, once it has many of them. A small
// reply needs no open window, and the hop costs as much as the request. The path opens only if the owner is busy or
// the fleet is small, because each node then needs connections of its own.
type directPath struct {
	ownerShare, sampleShare *rate.Limiter
	// hasSurplus is true if a request exceeded ownerShare in this maintenanceInterval.
	hasSurplus, isOpen atomic.Bool
	// carriesBulk is true on nodes with one processor. A busy owner then has none left for its own pages, so scans are
	// spread over the fleet too.
	carriesBulk atomic.Bool
	// hasFailed closes the path until KeepWarm has seen it, and then for directRetryDelay.
	hasFailed atomic.Bool
	// endTime and retryTime belong to KeepWarm.
	endTime, retryTime time.Time
}

func newDirectPath() *directPath {
	return &directPath{ownerShare: rate.NewLimiter(ownerRequestRate, ownerRequestBurst), sampleShare: rate.NewLimiter(sampleRequestRate, 1)}
}

func (d *directPath) shouldBypassOwner(isBulk bool) bool {
	if isBulk {
		return d.carriesBulk.Load() && d.isOpen.Load()
	}
	if !d.ownerShare.Allow() {
		d.hasSurplus.Store(true)
	}
	return !d.sampleShare.Allow() && d.isOpen.Load()
}

// SelectDirectPolicy implements policy.Bypass.
func (s *Source) SelectDirectPolicy(call policy.Call) *policy.Policy {
	if s.isExclusive || !s.direct.shouldBypassOwner(call.IsBulk()) {
		return nil
	}
	return s.policy
}

// ShouldAskOwner implements policy.Bypass. It closes the path, because the owner has the evidence to tell whether the
// source is failing.
func (s *Source) ShouldAskOwner(err error) bool {
	if !mayBeLocalFailure(err) {
		return false
	}
	s.direct.hasFailed.Store(true)
	s.direct.isOpen.Store(false)
	return true
}

// update is called once in each maintenanceInterval, and reports whether the path needs connections. It opens one
// interval after that, when they are ready.
func (d *directPath) update(peerCount int, isOwnerBusy bool) bool {
	now := time.Now()
	d.ownerShare.SetLimit(rate.Limit(max(ownerRequestRate/max(peerCount, 1), 1)))
	d.sampleShare.SetLimit(sampleRequestRate / rate.Limit(max(peerCount, 1)))
	wasNeeded := now.Before(d.endTime)
	if d.hasSurplus.Swap(false) && (wasNeeded || isOwnerBusy || peerCount <= maxDirectFleetSize) {
		d.endTime = now.Add(lingerDuration)
	}
	if d.hasFailed.Swap(false) {
		d.retryTime = now.Add(directRetryDelay)
	}
	d.carriesBulk.Store(runtime.GOMAXPROCS(0) == 1 && peerCount > maxDirectFleetSize)
	d.isOpen.Store(wasNeeded && !now.Before(d.retryTime))
	return now.Before(d.endTime)
}
