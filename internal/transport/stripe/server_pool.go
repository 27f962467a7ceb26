package stripe

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// The pools keep their connections until idleTimeout after the last sign that a reply needs stripes.
	maintenanceInterval, idleTimeout = time.Second, 10 * time.Minute
	// peakDecay applies to Server.peakCount in each maintenanceInterval. A pool has up to maxSpareCount connections beyond that.
	peakDecay, maxSpareCount = 0.99, 8
	// Whatever closes its connections, a pool dials at most dialBurst, and then dialsPerReply for each reply that needs stripes and
	// dialsPerInterval in each maintenanceInterval.
	dialBurst, dialsPerReply, dialsPerInterval = 32, 0.5, 0.2
	// A balancer that chooses between two servers at random passes probeCount requests once in 128 times.
	probeCount   = 8
	probeTimeout = 5 * time.Second
	// probeInterval follows a probe that was answered, and bounds the backoff after one that has failed.
	probeInterval = time.Minute
)

// recordNeed counts a reply of stripeCount stripes for the time that a prompt one takes, so that a pool does not grow with the delay of
// its server. It requires the mutex.
func (s *Server) recordNeed(stripeCount int) {
	s.neededCount += stripeCount
	s.peakCount, s.spentDials = max(s.peakCount, float64(s.neededCount)), max(s.spentDials-dialsPerReply, 0)
	time.AfterFunc(s.link.path.roundTrip+2*maxFlushDelay, func() {
		s.link.mutex.Lock()
		defer s.link.mutex.Unlock()
		s.neededCount -= stripeCount
	})
}

// resizePool asks for the connections of the recent peak and of the largest reply, and returns how many another reply may take. A slow
// server keeps its connections, and gets no further ones. It requires the mutex.
func (s *Server) resizePool() (freeCount int) {
	l, maxDialCount := s.link, int(dialBurst-s.spentDials)
	if l.path.getLateShare() > maxDialShare {
		maxDialCount = 0
	}
	size, dialCount := s.pool.Reserve(min(max(int(s.peakCount)+min(l.warmCount, maxSpareCount), l.warmCount), s.maxStripeCount), maxDialCount)
	s.spentDials += float64(dialCount)
	return min(min(size.OpenCount, s.maxStripeCount)-s.stripeCount, size.IdleCount)
}

// distrust makes s use no stripes before another probe. It requires the mutex.
func (s *Server) distrust() {
	if s.maxStripeCount > 0 {
		s.maxStripeCount, s.probeTime = 0, time.Now()
	}
}

// startMaintenance verifies the servers and sizes their pools, until idleTimeout from now. It requires the mutex.
func (l *Link) startMaintenance() {
	if l.useTime = time.Now(); l.isMaintained {
		return
	}
	l.isMaintained = true
	go func() {
		for l.checkServers() && sleep.For(l.ctx, maintenanceInterval) == nil { //nolint:revive // The condition does the work.
		}
	}()
}

// checkServers reports whether it must be called again.
func (l *Link) checkServers() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isMaintained = time.Since(l.useTime) <= idleTimeout
	for _, server := range l.servers {
		if !l.isMaintained {
			server.maxStripeCount = 0
			server.pool.Reserve(0, 0)
			continue
		}
		if time.Now().After(server.probeTime) && l.path.getLateShare() <= maxDialShare {
			server.probeTime = time.Now().Add(probeTimeout)
			go server.probe(server.maxStripeCount > 0)
		}
		server.peakCount, server.spentDials = server.peakCount*peakDecay, max(server.spentDials-dialsPerInterval, 0)
		if server.maxStripeCount > 0 {
			server.resizePool()
		}
	}
	return l.isMaintained
}

// probe asks for maxStripeCount. Unless s isTrusted, it also finds a balancer that would send the stripes of a reply to different processes.
func (s *Server) probe(isTrusted bool) {
	ctx, cancel := context.WithTimeout(s.link.ctx, probeTimeout)
	defer cancel()
	query, serverIDs, maxCounts := reference{id: s.link.id, isProbe: true}.formatQuery(), make([]string, probeCount), make([]int, probeCount)
	if isTrusted {
		serverIDs, maxCounts = serverIDs[:1], maxCounts[:1]
	}
	var probes sync.WaitGroup
	for index := range serverIDs {
		probes.Go(func() {
			if response, err := s.post(ctx, query, http.Header{}, nil); err == nil {
				serverIDs[index], maxCounts[index] = response.Header.Get(executionHeader), parseMaxStripeCount(response.Header)
				closeEmptyBody(response)
			}
		})
	}
	probes.Wait()
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if isTrusted && s.maxStripeCount == 0 { // distrust has asked for a whole probe meanwhile.
		return
	}
	if s.maxStripeCount = 0; slices.Contains(serverIDs, "") {
		s.probeBackoff = min(max(2*s.probeBackoff, maintenanceInterval), probeInterval)
		s.probeTime = time.Now().Add(s.probeBackoff)
		return
	}
	if s.probeBackoff, s.probeTime = 0, time.Now().Add(probeInterval); len(slices.Compact(serverIDs)) == 1 {
		s.maxStripeCount = slices.Min(maxCounts)
	}
	s.resizePool()
}

// parseMaxStripeCount returns 0, which allows no stripe, if header has no valid count.
func parseMaxStripeCount(header http.Header) int {
	count, _ := strconv.Atoi(header.Get(maxStripeCountHeader))
	return max(count, 0)
}

// closeEmptyBody reads the end of the body, after which its connection is reused at once.
func closeEmptyBody(response *http.Response) {
	_, _ = response.Body.Read(make([]byte, 1))
	_ = response.Body.Close()
}
