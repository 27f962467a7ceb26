package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

type metrics struct {
	requests, scannedRows, sentRows *prometheus.CounterVec
	durations                       *prometheus.HistogramVec
	deniedRequests, siteRequests    prometheus.Counter
	reloadStatus                    prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, append([]string{"source"}, labels...))
	}
	return &metrics{
		requests:    newCounters("fedsearch_gateway_requests_total", "Finished requests and streams of site requests, by outcome.", "code"),
		scannedRows: newCounters("fedsearch_gateway_rows_scanned_total", "Rows that searches read from the source."),
		sentRows:    newCounters("fedsearch_gateway_rows_sent_total", "Matches in replies."),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fedsearch_gateway_request_duration_seconds", Help: "Time from the request to the end of the source's part of the reply.",
		}, []string{"source"}),
		deniedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedsearch_gateway_denied_requests_total", Help: "Requests without valid credentials.",
		}),
		reloadStatus: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fedsearch_config_last_reload_successful", Help: "0 while the gateway serves an old configuration because the files are invalid.",
		}),
		siteRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedsearch_gateway_site_requests_total", Help: "Requests for rows, each of which may read several sources.",
		}),
	}
}

// sourceMetrics holds the series of one source.
type sourceMetrics struct {
	requests              *prometheus.CounterVec
	scannedRows, sentRows prometheus.Counter
	durations             prometheus.Observer
}

func (m *metrics) bindSource(name string) *sourceMetrics {
	return &sourceMetrics{
		requests:    m.requests.MustCurryWith(prometheus.Labels{"source": name}),
		scannedRows: m.scannedRows.WithLabelValues(name), sentRows: m.sentRows.WithLabelValues(name),
		durations: m.durations.WithLabelValues(name),
	}
}

func (m *sourceMetrics) recordRequest(code string, duration time.Duration) {
	m.requests.WithLabelValues(code).Inc()
	m.durations.Observe(duration.Seconds())
}

func (m *sourceMetrics) recordStream(sent *iterator.Progress) {
	m.scannedRows.Add(float64(sent.RowCount))
	m.sentRows.Add(float64(sent.MatchCount))
}
