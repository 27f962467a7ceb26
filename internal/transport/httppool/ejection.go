package httppool

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/outlier"
)

const (
	// A pool may eject maxEjectionBurst connections at once, and then one for each successesPerEjection successful requests. So a
	// server that fails as a whole, or is overloaded, does not also receive a handshake for each failure.
	maxEjectionBurst     = 64
	successesPerEjection = 20
	// An HTTP/1.1 pool is silent after this long without a reply, and after silenceFactor times its median latency.
	minSilence    = time.Second
	silenceFactor = 3
)

// ejector finds the connections that are to be replaced. Behind a TCP balancer, each connection stays with one replica of the
// server, so the connections to a slow or failing replica are outliers, and their replacements may reach another.
type ejector struct {
	// Large replies have latencies of their own.
	small, bulk outlier.Detector
	// debt is the number of successes that the past ejections still need.
	debt atomic.Int64
}

// recordOutcome reports whether the connection with score is to be closed. response is nil if the request has failed.
func (e *ejector) recordOutcome(isBulk bool, score *outlier.Score, sendTime time.Time, response *http.Response) (shouldEject bool) {
	detector := &e.small
	if isBulk {
		detector = &e.bulk
	}
	switch {
	case response == nil:
		detector.RecordCancellation(score, sendTime)
	case response.StatusCode >= http.StatusInternalServerError:
		detector.RecordFailure(score, sendTime)
	case response.StatusCode < http.StatusBadRequest:
		detector.RecordSuccess(score, sendTime)
		if e.debt.Load() > 0 {
			e.debt.Add(-1)
		}
	}
	if !score.IsEjected() || e.debt.Load() > (maxEjectionBurst-1)*successesPerEjection {
		return false
	}
	e.debt.Add(successesPerEjection)
	score.Add(-outlier.EjectionScore, sendTime) // The other requests of an HTTP/2 connection must not be charged for it again.
	return true
}

// replaceIdleIfSilent closes the idle connections once no request has been answered for long, at most once in a demandWindow. A
// firewall that has lost its state drops the packets of all of them, and HTTP/1.1 has no PING to find that out. The mutex is held.
func (p *http1Pool) replaceIdleIfSilent(now time.Time) {
	awaitTime := p.awaitTime.Load()
	median := max(p.ejector.small.GetMedian(), p.ejector.bulk.GetMedian())
	if awaitTime == 0 || now.Sub(time.Unix(0, awaitTime)) < max(minSilence, silenceFactor*median) || now.Sub(p.replacementTime) < demandWindow {
		return
	}
	p.awaitTime.Store(0)
	p.replacementTime = now
	p.closeAllIdle()
}
