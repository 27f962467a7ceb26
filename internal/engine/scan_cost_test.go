package engine

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	simscenario "github.com/fedsearch/fedsearch/internal/sim/scenario"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// TestScanCost holds the cost of filters that the engine applies to seekable sources with pages of 100 rows, as in the
// workloads scan-*.yaml. With -v it prints it.
func TestScanCost(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	for _, current := range []struct {
		name, word                         string
		order                              api.Order
		sourceCount, pageCount             int
		maxRoundTripsP99, maxRowsPerNeeded float64
	}{
		{"60 sources", "zebra", api.OrderInterleave, 60, 40, 1.15, 1.6},
		{"3 sources", "zebra", api.OrderInterleave, 3, 8, 2, 1.3},
		{"1 source", "zebra", api.OrderInterleave, 1, 8, 5, 1.15},
		{"newest", "zebra", api.OrderNewest, 60, 25, 2, 1.75},
		{"newest, clustered", "walrus", api.OrderNewest, 60, 40, 2, 40},
	} {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				sources, err := (&federation.Spec{SourceCount: current.sourceCount, Defaults: federation.Settings{
					"field_pushdown": map[string]string{"text": "none"}, "max_page_size": 100,
				}}).Resolve()
				require.NoError(t, err)
				opened := openSimulatedFederation(t, sources)
				var costs pageCosts
				for _, year := range []string{"2022", "2023"} {
					definition := oracle.Definition{Query: "text:" + current.word + " time>=" + year + "-01-01 time<" + year + "-12-01", Order: current.order}
					costs = append(costs, opened.measureWalk(t, simscenario.Search{Definition: definition, PageSize: api.DefaultPageSize}, current.pageCount)[3:]...)
				}
				t.Logf("total %s: %v", current.name, costs)
				_, p99 := costs.getRoundTrips()
				require.LessOrEqual(t, p99, current.maxRoundTripsP99)
				require.LessOrEqual(t, costs.getRowsPerNeeded(), current.maxRowsPerNeeded)
				require.LessOrEqual(t, costs.getBoundRatio(), 1.0)
			})
		})
	}
}

// TestSequentialScanCost holds the round trips of sources without a key, which follow their cursors for several turns a page.
func TestSequentialScanCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := openSpec(t, &federation.Spec{SourceCount: 3, Defaults: disableTextSearch(federation.Settings{"max_page_size": 100, "sortable": false})})
		costs := opened.measureWalk(t, newDefaultSearch("text:otter", api.OrderInterleave), 20)[3:]
		t.Logf("total: %v", costs)
		// A page needs about 1,000 rows, which are 3.4 replies of each source.
		mean, _ := costs.getRoundTrips()
		require.LessOrEqual(t, mean, 4.0)
	})
}

// TestClusteredScanCost holds the pages of workloads/clustered.yaml, in which clusters of matches end.
func TestClusteredScanCost(t *testing.T) {
	if testing.Short() {
		t.Skip("reads a million rows; scripts/test runs it without the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		opened := openSpec(t, &federation.Spec{Defaults: disableTextSearch(nil)})
		costs := opened.measureWalk(t, newDefaultSearch("text:walrus", api.OrderInterleave), 37)[9:]
		t.Logf("total: %v", costs)
		require.Zero(t, costs.getSlowShare())
		require.LessOrEqual(t, costs.sumCounts().requestCount, int64(28*len(costs)))
	})
}

// TestEarlyTimeOrderCost holds the load of workloads/newest.yaml, whose pages follow a short history for the estimates.
func TestEarlyTimeOrderCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, err := (&federation.Spec{}).Resolve()
		require.NoError(t, err)
		opened := openSimulatedFederation(t, sources)
		var costs pageCosts
		for _, custodian := range dataset.Custodians[:20] {
			definition := oracle.Definition{Query: "custodian:" + custodian, Order: api.OrderNewest}
			costs = append(costs, opened.measureWalk(t, simscenario.Search{Definition: definition, PageSize: api.DefaultPageSize}, 14)[9:]...)
		}
		t.Logf("total: %v", costs)
		require.LessOrEqual(t, costs.getSlowShare(), 0.01)
		require.LessOrEqual(t, costs.sumCounts().requestCount, int64(50*len(costs)))
		require.LessOrEqual(t, costs.getRowsPerNeeded(), 6.0)
	})
}
