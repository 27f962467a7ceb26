package health

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	sourceLatency = 80 * time.Millisecond
	sourceTimeout = 5 * time.Second
	// detectionTime is the longest time from a change of a source until every node reports it.
	detectionTime = minProbeInterval + sourceTimeout + 2*pollInterval
)

var (
	healthy          = api.SourceHealth{Source: "mail", Status: api.HealthOK, LatencyMilliseconds: 80}
	errWrongPassword = &source.Error{Code: api.SourceUnreachable, Detail: "login refused", IsAuthenticationFailure: true}
)

type fakeConnector struct {
	requestCount          atomic.Int64
	failure               atomic.Pointer[source.Error]
	isSilent, isPanicking atomic.Bool
}

func (*fakeConnector) Capabilities() source.Capabilities {
	return source.Capabilities{MaxPageSize: 100}
}

func (*fakeConnector) Close() error { return nil }

func (c *fakeConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if request.Filter.Kind == query.KindFalse {
		return source.Cursor{}, nil
	}
	c.requestCount.Add(1)
	if c.isPanicking.Load() {
		panic("parser failure")
	}
	if c.isSilent.Load() {
		<-ctx.Done()
	}
	if err := sleep.For(ctx, sourceLatency); err != nil {
		return source.Cursor{}, err
	}
	if failure := c.failure.Load(); failure != nil {
		return source.Cursor{}, failure
	}
	return source.Cursor{}, yield(&source.Row{})
}

func newTestWatcher(connector *fakeConnector, options Options) *Watcher {
	options.Name = "mail"
	options.Connector = connector
	options.Logger = slog.New(slog.DiscardHandler)
	settings := &config.Source{Name: "mail", Hedging: config.HedgingOff}
	options.Policy = scheduler.New(settings, source.Environment{FleetSize: 1, Timeout: sourceTimeout}, scheduler.NewMetrics(nil))
	return NewWatcher(options)
}

func startPoller(t *testing.T, watcher *Watcher, fetch FetchFunc) *Poller {
	poller := watcher.NewPoller(fetch)
	go poller.Run(t.Context())
	return poller
}

func listUpValues(t *testing.T, watcher *Watcher) (values []float64) {
	t.Helper()
	registry := prometheus.NewRegistry()
	registry.MustRegister(Collector(func() []*Watcher { return []*Watcher{watcher} }))
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		values = append(values, family.GetMetric()[0].GetGauge().GetValue())
	}
	return values
}

func TestOutageAndRecoveryShowWithoutASearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := &fakeConnector{}
		watcher := newTestWatcher(connector, Options{})
		poller := startPoller(t, watcher, nil)
		assert.Equal(t, api.SourceHealth{Source: "mail", Status: api.HealthUnknown}, poller.GetHealth())
		assert.Empty(t, listUpValues(t, watcher))
		time.Sleep(time.Second)
		assert.Equal(t, healthy, poller.GetHealth())

		connector.isSilent.Store(true)
		time.Sleep(detectionTime)
		assert.Equal(t, api.SourceTimeout, poller.GetHealth().Code)
		assert.Equal(t, []float64{0}, listUpValues(t, watcher))

		connector.isSilent.Store(false)
		time.Sleep(detectionTime)
		assert.Equal(t, healthy, poller.GetHealth())
		assert.Equal(t, []float64{1}, listUpValues(t, watcher))
	})
}

func TestProbeCountDoesNotGrowWithNodeCount(t *testing.T) {
	const duration = 10 * time.Minute
	for name, scenario := range map[string]struct {
		options                    Options
		pollerCount, maxProbeCount int
	}{
		"one node":                    {Options{WatcherCount: 1}, 1, 40},
		"200 peers":                   {Options{WatcherCount: 1}, 200, 40},
		"fleet_size 20":               {Options{WatcherCount: 20}, 1, 40},
		"200 peers and a tight quota": {Options{WatcherCount: 1, RequestsPerSecond: 0.1}, 200, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			connector := &fakeConnector{}
			for range scenario.options.WatcherCount {
				watcher := newTestWatcher(connector, scenario.options)
				for range scenario.pollerCount {
					startPoller(t, watcher, nil)
				}
			}
			time.Sleep(duration - time.Second)
			t.Logf("%s: %d probes in %v", name, connector.requestCount.Load(), duration)
			assert.LessOrEqual(t, int(connector.requestCount.Load()), scenario.maxProbeCount, name)
			assert.GreaterOrEqual(t, int(connector.requestCount.Load()), scenario.maxProbeCount*2/3, name)
		})
	}
}

func TestSearchRequestsReplaceProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := &fakeConnector{}
		watcher := newTestWatcher(connector, Options{})
		sendSearchRequest := func() error { return fetchFirstRow(t.Context(), watcher.WrapConnector(), nil) }
		require.NoError(t, sendSearchRequest())
		poller := startPoller(t, watcher, nil)
		for range 99 {
			time.Sleep(10 * time.Second)
			require.NoError(t, sendSearchRequest())
		}
		assert.EqualValues(t, 100, connector.requestCount.Load())
		assert.Equal(t, healthy, poller.GetHealth())

		connector.failure.Store(source.Errorf(api.SourceCursorExpired, "HTTP status 410"))
		require.Error(t, sendSearchRequest())
		connector.failure.Store(nil)
		assert.Equal(t, healthy, watcher.Check(t.Context()), "the probe, not one failed search, decides")
		assert.EqualValues(t, 102, connector.requestCount.Load())
	})
}

func TestRejectedLoginIsNamedAndRepeatedRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := &fakeConnector{}
		connector.failure.Store(errWrongPassword)
		poller := startPoller(t, newTestWatcher(connector, Options{}), nil)
		time.Sleep(time.Hour)
		assert.Equal(t, api.HealthFailing, poller.GetHealth().Status)
		assert.Equal(t, api.SourceAuthenticationFailed, poller.GetHealth().Code)
		assert.LessOrEqual(t, connector.requestCount.Load(), int64(15))
		connector.failure.Store(nil)
		time.Sleep(maxLoginInterval + 2*pollInterval)
		assert.Equal(t, healthy, poller.GetHealth())
	})
}

func TestHealthIsUnknownWithoutTheWatchingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isPartitioned atomic.Bool
		owner, other := newTestWatcher(&fakeConnector{}, Options{}), newTestWatcher(&fakeConnector{}, Options{})
		poller := startPoller(t, other, func(ctx context.Context) (api.SourceHealth, error) {
			if isPartitioned.Load() {
				return api.SourceHealth{}, context.DeadlineExceeded
			}
			return owner.Check(ctx), nil
		})
		time.Sleep(time.Second)
		assert.Equal(t, healthy, poller.GetHealth())
		assert.Empty(t, listUpValues(t, other))
		isPartitioned.Store(true)
		time.Sleep(reportLifetime)
		assert.Equal(t, api.HealthUnknown, poller.GetHealth().Status)
		assert.Empty(t, listUpValues(t, owner))
	})
}

func TestConnectorPanicLeavesHealthUnknown(t *testing.T) {
	connector := &fakeConnector{}
	connector.isPanicking.Store(true)
	assert.Equal(t, api.HealthUnknown, newTestWatcher(connector, Options{}).Check(t.Context()).Status)
}

func TestSearchesThatExcludeTheSourceDoNotHideItsOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := &fakeConnector{}
		connector.isSilent.Store(true)
		watcher := newTestWatcher(connector, Options{})
		poller := startPoller(t, watcher, nil)
		for startTime := time.Now(); time.Since(startTime) < detectionTime; time.Sleep(time.Second) {
			_, err := watcher.WrapConnector().FetchPage(t.Context(), source.PageRequest{Filter: query.NewConstant(false)}, nil)
			require.NoError(t, err)
		}
		assert.Equal(t, api.HealthFailing, poller.GetHealth().Status)
	})
}

func TestFailedSearchBringsTheProbeOfALargeFleetForward(t *testing.T) {
	for code, breakSource := range map[api.SourceCode]func(*fakeConnector){
		api.SourceUnreachable: func(c *fakeConnector) { c.failure.Store(source.Errorf(api.SourceUnreachable, "connection refused")) },
		api.SourceTimeout:     func(c *fakeConnector) { c.isSilent.Store(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			connector := &fakeConnector{}
			watcher := newTestWatcher(connector, Options{WatcherCount: 100_000})
			poller := startPoller(t, watcher, nil)
			_, err := sendProbe(t.Context(), watcher.WrapConnector(), watcher.options.Policy, nil)
			require.NoError(t, err)
			breakSource(connector)
			_, err = sendProbe(t.Context(), watcher.WrapConnector(), watcher.options.Policy, nil)
			require.Error(t, err)
			time.Sleep(detectionTime)
			assert.Equal(t, code, poller.GetHealth().Code)
		})
	}
}

func TestLargeFleetPollsWithinItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sourceCount, nodeCount, seconds = 1000, 200, 240
		var pollCount atomic.Int64
		var poller *Poller
		for range sourceCount {
			poller = NewWatcher(Options{Name: healthy.Source}).NewPoller(func(context.Context) (api.SourceHealth, error) {
				pollCount.Add(1)
				return healthy, nil
			})
			poller.CountFleetPollers = func() int { return sourceCount * nodeCount }
			go poller.Run(t.Context())
		}
		time.Sleep(time.Second)
		assert.Less(t, pollCount.Load(), int64(sourceCount/10))
		time.Sleep(seconds * time.Second)
		assert.InEpsilon(t, maxFleetPollRate, pollCount.Load()*nodeCount/seconds, 0.05)
		assert.Equal(t, healthy, poller.GetHealth())
	})
}
