package health

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	pollInterval = 5 * time.Second
	// unknownPollInterval applies while the watching node has no observation, as during its first probe.
	unknownPollInterval = time.Second
	// reportLifetime is how long a node relies on one poll.
	reportLifetime = 30 * time.Second
	// maxFleetPollRate bounds the polls a second of a whole fleet. A larger one polls less often, and its reports last longer.
	maxFleetPollRate = 2500
	// watchDuration is how long a node that was polled is the watching one.
	watchDuration = 3 * pollInterval
)

// FetchFunc returns the result of Watcher.Check on the watching node.
type FetchFunc func(ctx context.Context) (api.SourceHealth, error)

// Poller keeps this node's copy of the health of one source. It is safe for concurrent use.
type Poller struct {
	// CountFleetPollers, if set before Run, returns the number of nodes times the number of sources.
	CountFleetPollers func() int

	sourceName string
	fetch      FetchFunc
	report     atomic.Pointer[timedHealth]
}

// NewPoller returns a poller for the source of w. If fetch is nil, this node is the watching one.
func (w *Watcher) NewPoller(fetch FetchFunc) *Poller {
	if fetch == nil {
		fetch = func(ctx context.Context) (api.SourceHealth, error) { return w.Check(ctx), nil }
	}
	p := &Poller{sourceName: w.options.Name, fetch: fetch}
	p.report.Store(&timedHealth{})
	return p
}

// Run polls until ctx is done. A failed poll says nothing about the source, so it only lets the last report expire.
func (p *Poller) Run(ctx context.Context) {
	// The pollers of a large fleet spread over the interval, so that they do not all start together.
	for delay := rand.N(p.getExtraDelay() + 1); sleep.For(ctx, delay) == nil; {
		health, err := p.fetch(ctx)
		extraDelay := p.getExtraDelay()
		if err == nil {
			p.report.Store(&timedHealth{health: health, expiryTime: time.Now().Add(reportLifetime + 2*extraDelay)})
		}
		delay = pollInterval + extraDelay
		if p.GetHealth().Status == api.HealthUnknown {
			delay = unknownPollInterval + extraDelay
		}
	}
}

// getExtraDelay returns what maxFleetPollRate adds to pollInterval.
func (p *Poller) getExtraDelay() time.Duration {
	if p.CountFleetPollers == nil {
		return 0
	}
	return max(time.Duration(p.CountFleetPollers())*time.Second/maxFleetPollRate-pollInterval, 0)
}

// GetHealth returns the last report. It performs no I/O.
func (p *Poller) GetHealth() api.SourceHealth { return p.report.Load().getHealth(p.sourceName) }
