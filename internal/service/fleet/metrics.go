package fleet

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
)

type metrics struct {
	peerCount, ejectedCount prometheus.Gauge
	ownership               *prometheus.GaugeVec
	requests                prometheus.Counter
	// failoversByError has an entry for each error of isHopFailure.
	failoversByError map[error]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, memory *memoryBudget) *metrics {
	const prefix = "fedsearch_fleet_"
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "owner_used_bytes", Help: "Memory of the requests that this node serves as an owner."},
		func() float64 { return float64(memory.usedBytes.Load()) })
	failovers := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "failovers_total", Help: "Requests that went on to the next owner.",
	}, []string{"reason"})
	return &metrics{
		peerCount:    factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "peers", Help: "Nodes in the list of peers."}),
		ejectedCount: factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "ejected_peers", Help: "Nodes that this one passes over because they keep answering late."}),
		ownership:    factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "source_owned", Help: "1 while this node serves the source."}, []string{"source"}),
		requests:     factory.NewCounter(prometheus.CounterOpts{Name: prefix + "requests_total", Help: "Requests of this node that another node has answered."}),
		failoversByError: map[error]prometheus.Counter{
			link.ErrSilent:       failovers.WithLabelValues("silent"),
			link.ErrDisconnected: failovers.WithLabelValues("disconnected"),
			errDeclined:          failovers.WithLabelValues("declined"),
		},
	}
}
