package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics holds the metric families of all sources. One value serves the process, across reloads.
type Metrics struct {
	requests, failures, retries, hedges, hedgeWins *prometheus.CounterVec
	inFlight, queued                               *prometheus.GaugeVec
	latency                                        *prometheus.HistogramVec
}

// sourceMetrics holds the series of one source, resolved once so that a request looks up no label.
type sourceMetrics struct {
	requests, retries, hedges, hedgeWins prometheus.Counter
	failures                             *prometheus.CounterVec
	inFlight, queued                     prometheus.Gauge
	latency                              prometheus.Observer
}

// NewMetrics creates the metric families and registers them, unless registerer is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	const prefix = "fedsearch_source_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, append(labels, "source"))
	}
	newGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + name, Help: help}, []string{"source"})
	}
	return &Metrics{
		requests:  newCounter("requests_total", "Requests sent, retries and hedges included."),
		failures:  newCounter("failures_total", "Calls that failed after all their attempts.", "code"),
		retries:   newCounter("retries_total", "Retries of a failed request."),
		hedges:    newCounter("hedges_total", "Duplicates of a request that had not failed."),
		hedgeWins: newCounter("hedge_wins_total", "Calls that a hedge answered."),
		inFlight:  newGauge("requests_in_flight", "Requests sent and not yet answered."),
		queued:    newGauge("requests_queued", "Requests that wait for the source's limits, its window or the end of a pause."),
		latency: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    prefix + "request_duration_seconds",
			Help:    "Latency of successful requests.",
			Buckets: []float64{0.01, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.5, 0.75, 1, 2.5, 5},
		}, []string{"source"}),
	}
}

func (m *Metrics) bindSource(name string) *sourceMetrics {
	labels := prometheus.Labels{"source": name}
	return &sourceMetrics{
		requests:  m.requests.With(labels),
		retries:   m.retries.With(labels),
		hedges:    m.hedges.With(labels),
		hedgeWins: m.hedgeWins.With(labels),
		failures:  m.failures.MustCurryWith(labels),
		inFlight:  m.inFlight.With(labels),
		queued:    m.queued.With(labels),
		latency:   m.latency.With(labels),
	}
}
