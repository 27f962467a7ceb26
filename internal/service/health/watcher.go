// Package health tells whether each source answers, before anyone searches it.
//
// Every node polls the node that watches a source: its owner in a fleet, and otherwise itself. The watching node takes
// a successful search request as evidence, and sends a probe only when it has none. So the load on a source depends on
// neither the number of nodes nor the number of users who ask for its health.
package health

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	minProbeInterval = 15 * time.Second
	// quotaShare is the part of limits.requests_per_second that probes may use.
	quotaShare = 0.05
	// maxLoginInterval bounds the interval that doubles with each rejected login, which spares the account a lockout.
	maxLoginInterval = 5 * time.Minute
	// minObservationLifetime matters with fleet_size, where a node probes only in its turn.
	minObservationLifetime = 5 * time.Minute
)

// Options describes one source.
type Options struct {
	Name      string
	Connector source.Connector
	// Policy applies the source's limits and timeout to each probe, which is sent from this node.
	Policy *scheduler.Policy
	// RequestsPerSecond is the declared quota of the whole fleet, or 0.
	RequestsPerSecond float64
	// WatcherCount is the number of nodes that watch the source independently: 1 with peers, and otherwise fleet_size.
	WatcherCount int
	Logger       *slog.Logger
}

// Watcher holds what one node has observed of one source. It is safe for concurrent use and owns no goroutine.
type Watcher struct {
	options      Options
	baseInterval time.Duration
	// prober belongs to the call of Check that has set isProbing.
	prober limiter.Prober

	mutex sync.Mutex
	// observation is the result of the last probe or successful request.
	observation timedHealth
	// interval is baseInterval, or longer after rejected logins.
	interval time.Duration
	// A probe is due once nextProbeTime has passed, and lastSuccessTime is older than baseInterval.
	nextProbeTime, lastSuccessTime time.Time
	lastProbeTime, lastCheckTime   time.Time
	isProbing                      bool
}

// timedHealth is a health that becomes unknown at expiryTime.
type timedHealth struct {
	health     api.SourceHealth
	expiryTime time.Time
}

func (t *timedHealth) getHealth(sourceName string) api.SourceHealth {
	health := t.health
	if !time.Now().Before(t.expiryTime) {
		health = api.SourceHealth{Status: api.HealthUnknown}
	}
	health.Source = sourceName
	return health
}

// NewWatcher returns a watcher that has observed nothing.
func NewWatcher(options Options) *Watcher {
	options.WatcherCount = max(1, options.WatcherCount)
	interval := minProbeInterval
	if options.RequestsPerSecond > 0 {
		interval = max(interval, time.Duration(float64(time.Second)/(quotaShare*options.RequestsPerSecond)))
	}
	firstProbeTime := time.Now().Add(interval * time.Duration(rand.N(options.WatcherCount)))
	return &Watcher{options: options, baseInterval: interval, interval: interval, nextProbeTime: firstProbeTime}
}

// Check returns the health of the source, after a probe if one is due. A call makes this node the watching one. Calls
// that arrive during a probe get the previous observation.
func (w *Watcher) Check(ctx context.Context) api.SourceHealth {
	if w.startProbe() {
		var latency time.Duration
		err := w.prober.RunProbe(ctx, func(memory source.MemoryAccount) (err error) {
			latency, err = sendProbe(ctx, w.options.Connector, w.options.Policy, memory)
			return err
		})
		w.finishProbe(latency, err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.observation.getHealth(w.options.Name)
}

// startProbe reports whether the caller must send a probe.
func (w *Watcher) startProbe() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.lastCheckTime = now
	if w.isProbing || now.Before(w.nextProbeTime) || now.Sub(w.lastSuccessTime) < w.baseInterval {
		return false
	}
	w.isProbing = true
	return true
}

// finishProbe records no observation for an error that is not the source's, such as a cancellation.
func (w *Watcher) finishProbe(latency time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	failure, isSourceFailure := errors.AsType[*source.Error](err)
	if err == nil || isSourceFailure && !source.IsGatewayOverload(failure.Code, failure.Detail) {
		w.recordObservation(latency, failure)
	}
	w.isProbing = false
	w.lastProbeTime = time.Now()
	w.nextProbeTime = time.Now().Add(w.interval * time.Duration(w.options.WatcherCount))
}

// recordSuccess takes a search's request that has received rows.
func (w *Watcher) recordSuccess(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastSuccessTime = time.Now()
	w.recordObservation(latency, nil)
}

// recordHint takes a search's request that suggests status without proving it. A failure may be due to its query or its cursor,
// and a connector gives an empty reply without a request if the filter excludes the source. So a probe decides: if status
// contradicts the observation, it does not wait for this node's turn among the watchers.
func (w *Watcher) recordHint(status api.HealthStatus) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isFailure := status == api.HealthFailing
	if isFailure {
		w.lastSuccessTime = time.Time{}
	}
	if isFailure != (w.observation.getHealth(w.options.Name).Status == api.HealthFailing) {
		w.nextProbeTime = w.lastProbeTime.Add(w.interval)
	}
}

// recordObservation records a success if failure is nil. The mutex is held.
func (w *Watcher) recordObservation(latency time.Duration, failure *source.Error) {
	health := api.SourceHealth{Status: api.HealthOK, LatencyMilliseconds: int64((latency + time.Millisecond - 1) / time.Millisecond)}
	if failure != nil {
		health.Status = api.HealthFailing
		health.Code = failure.Code
		health.Detail = failure.Detail
	}
	if failure != nil && failure.IsAuthenticationFailure {
		health.Code = api.SourceAuthenticationFailed
		w.interval = max(w.baseInterval, min(2*w.interval, maxLoginInterval))
	} else if w.interval != w.baseInterval {
		w.interval = w.baseInterval
		w.nextProbeTime = time.Now()
	}
	w.logChange(w.observation.health, health)
	w.observation = timedHealth{health: health, expiryTime: time.Now().Add(max(2*w.interval, minObservationLifetime))}
}

func (w *Watcher) logChange(previous, current api.SourceHealth) {
	switch {
	case current.Code == previous.Code:
	case current.Status == api.HealthFailing:
		w.options.Logger.Warn("source is failing", "source", w.options.Name, "code", current.Code, "detail", current.Detail)
	default:
		w.options.Logger.Info("source has recovered", "source", w.options.Name)
	}
}

// getWatchedStatus returns api.HealthUnknown unless this node is the watching one.
func (w *Watcher) getWatchedStatus() api.HealthStatus {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isProbing && time.Since(w.lastCheckTime) > watchDuration {
		return api.HealthUnknown
	}
	return w.observation.getHealth(w.options.Name).Status
}
