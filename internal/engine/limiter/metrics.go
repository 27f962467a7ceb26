package limiter

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var classNames = [classCount]string{Cheap: "cheap", Bulk: "bulk", Export: "export", Query: "query", LargeQuery: "large_query"}

type metrics struct {
	refusals     [classCount]prometheus.Counter
	shedRequests prometheus.Counter
}

func (l *Limiter) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	l.metrics.shedRequests = factory.NewCounter(prometheus.CounterOpts{
		Name: "fedsearch_limiter_shed_total", Help: "Times that speculation was refused memory.",
	})
	for pageClass, name := range classNames {
		labels := prometheus.Labels{"class": name}
		l.metrics.refusals[pageClass] = factory.NewCounter(prometheus.CounterOpts{
			Name: "fedsearch_limiter_refusals_total", Help: "Pages refused as overloaded.", ConstLabels: labels,
		})
		addGauge := func(name, help string, value *int64) {
			factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				return float64(*value)
			})
		}
		queue := &l.classes[pageClass]
		addGauge("fedsearch_limiter_capacity_bytes", "Memory that pages are admitted against.", &queue.capacity)
		addGauge("fedsearch_limiter_used_bytes", "Memory leased to pages in flight.", &queue.used)
		addGauge("fedsearch_limiter_queued_bytes", "Memory that queued pages are waiting for.", &queue.queued)
	}
}
