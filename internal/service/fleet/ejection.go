package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/outlier"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
)

// journal/decisions/gray-failures.md has the measurements behind these values.
const (
	// A node is timed once in each interval while it is in use, and more often while it is suspect or ejected.
	healthyTimingInterval = time.Second
	suspectTimingInterval = 100 * time.Millisecond
	ejectedTimingInterval = 250 * time.Millisecond
	// A delay above toleratedDelay raises the score, by at most 1 from maxCountedDelay on, and a shorter one lowers it. So one pause
	// of any length ejects no node, and an ejection lasts at least 6 s.
	toleratedDelay  = 40 * time.Millisecond
	maxCountedDelay = 340 * time.Millisecond
	// idleTimingCount intervals without a request end the timing of a healthy node.
	idleTimingCount = 5
	// ejectionDivisor bounds the ejected nodes to a third of the fleet, rounded up. More point to a cause that they share.
	ejectionDivisor = 3
)

// latencyMonitor times the nodes that this one depends on. A node that stalls again and again is never silent for long enough to be
// passed over, but delays every page that needs one of its sources. An ejected node becomes the last candidate of each source.
type latencyMonitor struct {
	// recordByPeer holds a *latencyRecord.
	recordByPeer sync.Map
	// own times this process by its timers. A node that stalls must leave its sources and their votes to their next owners.
	own latencyRecord
}

type latencyRecord struct {
	score outlier.Score
	// remainingCount is the number of timings until the node counts as unused.
	remainingCount atomic.Int32
	isTiming       atomic.Bool
}

// monitorLatency is called for each request to peer, and with nil for each read that depends on this node's rank.
func (f *Fleet) monitorLatency(peer *link.Peer) {
	record := &f.latency.own
	if peer != nil {
		f.monitorLatency(nil)
		stored, isKnown := f.latency.recordByPeer.Load(peer)
		if !isKnown {
			stored, _ = f.latency.recordByPeer.LoadOrStore(peer, new(latencyRecord))
		}
		record = stored.(*latencyRecord)
	}
	if record.remainingCount.Load() < idleTimingCount {
		record.remainingCount.Store(idleTimingCount)
	}
	if !record.isTiming.Load() && !record.isTiming.Swap(true) {
		f.scheduleTiming(peer, record)
	}
}

func (f *Fleet) scheduleTiming(peer *link.Peer, record *latencyRecord) {
	interval := healthyTimingInterval
	switch {
	case record.score.IsEjected():
		interval = ejectedTimingInterval
	case record.score.IsSuspect():
		interval = suspectTimingInterval
	}
	interval = interval/2 + rand.N(interval) // A fixed interval could keep missing a periodic stall.
	dueTime := time.Now().Add(interval)
	time.AfterFunc(interval, func() {
		isAnswered := true
		if peer != nil {
			dueTime = time.Now()
			isAnswered = sendEmptyRequest(peer)
		}
		if isAnswered {
			f.recordDelay(record, dueTime)
		}
		isRemoved := peer != nil && f.view.Load().peerByAddress[peer.GetAddress()] != peer
		if isRemoved {
			f.latency.recordByPeer.Delete(peer)
		}
		isNeeded := record.remainingCount.Add(-1) > 0 || record.score.IsEjected() || isAnswered && record.score.IsSuspect()
		if isRemoved || f.isClosing.Load() || !isNeeded {
			record.isTiming.Store(false)
			return
		}
		f.scheduleTiming(peer, record)
	})
}

// sendEmptyRequest reports whether peer has answered or kept it waiting. The request passes the peer's run queue, like a read.
func sendEmptyRequest(peer *link.Peer) bool {
	if peer.IsSelf() || peer.IsSilent(exclusiveSilenceTimeout) || peer.HasJustRefused() {
		peer.Ping(exclusiveSilenceTimeout)
		return false
	}
	call := peer.Start(nil, exclusiveSilenceTimeout)
	defer call.Close()
	_, _, err := call.Receive(context.Background())
	return err == nil || errors.Is(err, link.ErrSilent)
}

// recordDelay scores the time since startTime.
func (f *Fleet) recordDelay(record *latencyRecord, startTime time.Time) {
	wasEjected := record.score.IsEjected()
	excess := min(time.Since(startTime), maxCountedDelay) - toleratedDelay
	record.score.Add(float64(excess)/float64(maxCountedDelay-toleratedDelay), startTime)
	if record.score.IsEjected() != wasEjected {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.updateView(f.view.Load().addresses)
	}
}

// listEjected returns the ejected nodes among those of next. While this node stalls itself, its timings of the others mean nothing.
func (m *latencyMonitor) listEjected(next *view) (ejected []*link.Peer) {
	isStalling := m.own.score.IsEjected()
	for _, peer := range next.peerByAddress {
		record, isKnown := m.recordByPeer.Load(peer)
		if isStalling && peer.IsSelf() || !isStalling && isKnown && record.(*latencyRecord).score.IsEjected() {
			ejected = append(ejected, peer)
		}
	}
	if (len(ejected)-1)*ejectionDivisor >= len(next.addresses) {
		return nil
	}
	return ejected
}

// applyEjections moves the ejected nodes of next to the end of each list of candidates. The voters of a source stay the same, so its
// limits hold while the nodes disagree. The mutex is held.
func (f *Fleet) applyEjections(previous, next *view) {
	next.ejected = f.latency.listEjected(next)
	f.metrics.ejectedCount.Set(float64(len(next.ejected)))
	for _, peer := range next.ejected {
		if !slices.Contains(previous.ejected, peer) {
			f.options.Logger.Warn("a node keeps answering late; the next owners serve its sources", "peer", peer.GetAddress())
		}
	}
	for key, candidates := range next.candidatesByKey {
		isEjected := func(peer *link.Peer) bool { return slices.Contains(next.ejected, peer) }
		ordered := slices.DeleteFunc(slices.Clone(candidates), isEjected)
		for _, candidate := range candidates {
			if isEjected(candidate) {
				ordered = append(ordered, candidate)
			}
		}
		next.candidatesByKey[key] = ordered
	}
}
