package server

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fedsearch/fedsearch/internal/engine"
)

// durationBuckets are dense around one wide-area round trip, where most pages fall.
var durationBuckets = []float64{.005, .025, .05, .1, .15, .2, .25, .3, .325, .35, .4, .5, .65, 1, 2.5, 5, 10, 30}

type metrics struct {
	requests       *prometheus.CounterVec
	durations      *prometheus.HistogramVec
	activeRequests prometheus.Gauge
	pages          *prometheus.CounterVec
	rowLists       *prometheus.CounterVec
	rows           prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedsearch_http_requests_total", Help: "Finished requests, by route, HTTP status and problem code.",
		}, []string{"route", "status", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fedsearch_http_request_duration_seconds", Help: "Time from the request header to the end of the response.",
			Buckets: durationBuckets,
		}, []string{"route"}),
		activeRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fedsearch_http_active_requests", Help: "Requests in flight.",
		}),
		pages: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedsearch_pages_total", Help: "Pages and export batches that were served, by stop reason and completeness.",
		}, []string{"stop_reason", "complete"}),
		rowLists: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedsearch_row_lists_total", Help: "Pages, by what became of the row list that lets a bookmark reopen without a merge.",
		}, []string{"result"}),
		rows: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedsearch_rows_delivered_total", Help: "Rows that were sent to clients.",
		}),
	}
}

func (m *metrics) recordRequest(x *exchange, duration time.Duration) {
	code := "ok"
	if x.problem != nil {
		code = string(x.problem.Code)
	}
	m.activeRequests.Dec()
	m.requests.WithLabelValues(x.route.name, strconv.Itoa(x.status), code).Inc()
	m.durations.WithLabelValues(x.route.name).Observe(duration.Seconds())
}

func (m *metrics) recordPage(page *engine.Page) {
	m.pages.WithLabelValues(string(page.StopReason), strconv.FormatBool(page.Complete)).Inc()
	m.rows.Add(float64(len(page.Rows)))
	if page.RowListResult != "" {
		m.rowLists.WithLabelValues(string(page.RowListResult)).Inc()
	}
}
