package rest

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

var engineOrders = []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest}

// engineOpener returns an engine whose source s00 is opened.
type engineOpener func(opened source.Connector) *engine.Engine

// forEachRoute runs test with engines that read their source directly, and then with ones that read it through a gateway.
func forEachRoute(t *testing.T, test func(t *testing.T, openEngine engineOpener)) {
	keys, err := token.ParseKeyRing([]byte(token.GenerateKey()))
	require.NoError(t, err)
	for _, route := range []string{"direct", "gateway"} {
		t.Run(route, func(t *testing.T) {
			test(t, func(opened source.Connector) *engine.Engine {
				if route == "gateway" {
					opened = conformance.StartGateway(t, opened).OpenConnector(t)
				}
				sourcePolicy := scheduler.New(parseSettings(t, "http://127.0.0.1", "hedging: off"), source.Environment{Timeout: time.Minute}, scheduler.NewMetrics(nil))
				created, err := engine.New(engine.Options{
					Keys: keys, Limiter: limiter.New(256<<20, prometheus.NewRegistry()),
					Sources: []*engine.Source{{Name: "s00", Type: "rest", Connector: opened, Policy: sourcePolicy}},
				})
				require.NoError(t, err)
				return created
			})
		})
	}
}

// applyChange calls change between two requests.
func (m *mockAPI) applyChange(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}
