package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	lag      prometheus.Histogram
	refusals prometheus.Counter
}

func (g *Gate) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	g.metrics.lag = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "fedsearch_admission_lag_seconds", Help: "Time that ready work waits behind the node's other work.",
		Buckets: []float64{.001, .003, .01, .02, .05, .1, .5},
	})
	g.metrics.refusals = factory.NewCounter(prometheus.CounterOpts{
		Name: "fedsearch_admission_refusals_total", Help: "Requests that were refused because the node's CPU was saturated.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedsearch_admission_queued_requests", Help: "Requests that wait for CPU.",
	}, func() float64 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return float64(g.queue.waiters.Len())
	})
}
