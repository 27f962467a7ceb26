package health

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fedsearch/fedsearch/api"
)

var (
	upDescription = prometheus.NewDesc("fedsearch_source_up",
		"1 if the source answers and 0 if it fails. Only the node that watches the source has the series.", []string{"source"}, nil)
	upValueByStatus = map[api.HealthStatus]float64{api.HealthOK: 1, api.HealthFailing: 0}
)

// Collector is the prometheus.Collector of fedsearch_source_up. The function returns the watchers of the sources that are
// configured at the time of a scrape.
type Collector func() []*Watcher

func (Collector) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- upDescription }

func (c Collector) Collect(metrics chan<- prometheus.Metric) {
	for _, watcher := range c() {
		if value, isKnown := upValueByStatus[watcher.getWatchedStatus()]; isKnown {
			metrics <- prometheus.MustNewConstMetric(upDescription, prometheus.GaugeValue, value, watcher.options.Name)
		}
	}
}
