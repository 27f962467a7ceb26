package engine

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	simscenario "github.com/fedsearch/fedsearch/internal/sim/scenario"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// disableTextSearch returns settings for sources that leave every word to the engine.
func disableTextSearch(settings federation.Settings) federation.Settings {
	extended := federation.Settings{"field_pushdown": map[string]string{"text": "none"}}
	maps.Copy(extended, settings)
	return extended
}

func openSpec(t *testing.T, spec *federation.Spec) *simulatedFederation {
	t.Helper()
	sources, err := spec.Resolve()
	require.NoError(t, err)
	return openSimulatedFederation(t, sources)
}

func newDefaultSearch(query string, order api.Order) simscenario.Search {
	return simscenario.Search{Definition: oracle.Definition{Query: query, Order: order}, PageSize: api.DefaultPageSize}
}

// getBound returns the planner's bound, which is twice the requests of the plain reader, and one more for each source and page.
func (c pageCosts) getBound() float64 {
	total := c.sumCounts()
	return float64(2*total.floor.RequestCount + total.sourceCount)
}

func (c pageCosts) getBoundRatio() float64 { return float64(c.sumCounts().requestCount) / c.getBound() }

// TestRequestBound holds the planner's bound on random federations, with and without a text search at the sources. The walks of a
// federation keep it together. A single short walk can exceed it by the ranges that are in flight when it meets a cluster of
// matches or the end of a source, and by an empty reply of a source without rows, which the plain reader does not ask.
func TestRequestBound(t *testing.T) {
	const maxWalkRatio, maxExceedingShare = 1.5, 0.1
	var measuredCount, exceedingCount atomic.Int64
	runSeeds(t, func(t *testing.T, seed uint64) {
		t.Helper()
		var costs pageCosts
		for _, walk := range measureBoundedWalks(t, seed, maxWalkRatio) {
			measuredCount.Add(1)
			if walk.getBoundRatio() > 1 {
				exceedingCount.Add(1)
			}
			costs = append(costs, walk...)
		}
		t.Logf("total of seed %d: %.2f of the bound", seed, costs.getBoundRatio())
		assert.LessOrEqual(t, costs.getBoundRatio(), 1.0)
	}, 207, 213)
	assert.LessOrEqual(t, float64(exceedingCount.Load()), maxExceedingShare*float64(measuredCount.Load()))
}

// These federations fail TestRequestBound. journal/decisions/range-planner.md says why.
func TestKnownMissesOfTheRequestBoundDoNotGrow(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	for _, seed := range []uint64{218, 408, 409, 429} {
		runOnFakeClock(t, fmt.Sprint(seed), func(t *testing.T) { measureBoundedWalks(t, seed, 1.75) })
	}
}

func TestEveryWalkKeepsTheRequestBound(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	for _, seed := range []uint64{218, 408} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			knownbug.Run(t, "is not less than or equal to", func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { measureBoundedWalks(t, seed, 1.5) })
			})
		})
	}
}

// measureBoundedWalks returns the costs of the popular searches of a federation. Each may take maxWalkRatio times its bound.
func measureBoundedWalks(t *testing.T, seed uint64, maxWalkRatio float64) (walks []pageCosts) {
	t.Helper()
	const walkCount, pageCount = 4, 8
	for _, defaults := range []federation.Settings{nil, disableTextSearch(nil)} {
		generated, err := simscenario.Generate(seed, defaults)
		require.NoError(t, err)
		opened := openSimulatedFederation(t, generated.Federation)
		for _, searched := range generated.Searches {
			if searched.Weight < 1.0/walkCount {
				continue
			}
			walk := opened.measureWalk(t, searched, pageCount)
			t.Logf("%.2f of the bound: seed %d, %q %s, pages of %d, %d sources, settings %v: %v",
				walk.getBoundRatio(), seed, searched.Query, searched.Order, searched.PageSize, walk[0].sourceCount, defaults, walk)
			assert.LessOrEqual(t, float64(walk.sumCounts().requestCount), maxWalkRatio*walk.getBound()+1, "%+v", searched)
			walks = append(walks, walk)
		}
	}
	return walks
}

// TestScanCostWithUnevenTimes holds the cost of a word in 1 row of 500, on one source with pages of 100 rows.
func TestScanCostWithUnevenTimes(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	for _, current := range []struct {
		name                       string
		settings                   federation.Settings
		maxRequests, maxRoundTrips float64
	}{
		{"even times", nil, 420, 4},
		{"office hours", federation.Settings{"office_hours": true}, 500, 10},
		{"office hours, 10 million rows", federation.Settings{"office_hours": true, "row_count": 10_000_000}, 500, 10},
		{"office hours, 100 million rows", federation.Settings{"office_hours": true, "row_count": 100_000_000}, 500, 7},
		{"bursts of 500", federation.Settings{"office_hours": true, "burst_rows": 500}, 500, 14},
		{"bursts of 30", federation.Settings{"burst_rows": 30}, 500, 9},
		// Within a run of ties each reply needs a second read, so the plain reader takes 460 requests in place of 250.
		{"dates without a clock", federation.Settings{"time_unit": "24h"}, 640, 15},
		{"short replies", federation.Settings{"short_page_fraction": 0.2}, 500, 10},
	} {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				defaults := disableTextSearch(federation.Settings{"max_page_size": 100, "row_count": 1_000_000})
				maps.Copy(defaults, current.settings)
				opened := openSpec(t, &federation.Spec{SourceCount: 1, Defaults: defaults})
				costs := opened.measureWalk(t, newDefaultSearch("text:zebra", api.OrderInterleave), 12)
				t.Logf("total %s: %v", current.name, costs)
				mean, _ := costs.getRoundTrips()
				assert.LessOrEqual(t, float64(costs.sumCounts().requestCount)/float64(len(costs)), current.maxRequests)
				assert.LessOrEqual(t, mean, current.maxRoundTrips)
			})
		})
	}
}

// TestScanBesideLimitedSource holds the bound where the replies of one source end each page early.
func TestScanBesideLimitedSource(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	for name, settings := range map[string]federation.Settings{
		"quota":     {"requests_per_second": 5, "max_page_size": 20},
		"no ranges": {"field_pushdown": map[string]string{"text": "none", "time": "none"}, "max_page_size": 20},
	} {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
			for _, sourceCount := range []int{4, 60} {
				t.Run(fmt.Sprint(name, ", ", order, ", ", sourceCount), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						opened := openSpec(t, &federation.Spec{
							SourceCount: sourceCount, Defaults: disableTextSearch(federation.Settings{"max_page_size": 100}),
							Overrides: []federation.Override{{Indexes: []int{1}, Set: settings}},
						})
						searched := newDefaultSearch("text:zebra", order)
						searched.PageSize = 200
						costs := opened.measureWalk(t, searched, 8)
						t.Logf("total %s: %.2f of the bound; %v", t.Name(), costs.getBoundRatio(), costs)
						assert.LessOrEqual(t, costs.getBoundRatio(), 1.0)
					})
				})
			}
		}
	}
}

// TestTimeOrderUnderQuota holds the requests of next pages against those that deliver a row.
func TestTimeOrderUnderQuota(t *testing.T) {
	var mutex sync.Mutex
	var costs pageCosts
	runSeeds(t, func(t *testing.T, seed uint64) {
		t.Helper()
		generated, err := simscenario.Generate(seed, federation.Settings{"requests_per_second": 10})
		require.NoError(t, err)
		opened := openSimulatedFederation(t, generated.Federation)
		for _, query := range []string{"*", "custodian:alice", "otter", "walrus"} {
			walk := opened.measureWalk(t, newDefaultSearch(query, api.OrderNewest), 15)
			mutex.Lock()
			costs = append(costs, walk[1:]...)
			mutex.Unlock()
		}
	})
	total := costs.sumCounts()
	ratio := float64(total.requestCount) / float64(total.deliveringCount)
	t.Logf("total: %.2f requests for each that delivers a row; %v", ratio, costs)
	assert.LessOrEqual(t, ratio, 1.5)
}

// TestFirstPageOfCommonWord holds the bytes that a first page reads before it knows that half of the rows match.
func TestFirstPageOfCommonWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := openSpec(t, &federation.Spec{SourceCount: 20, Defaults: disableTextSearch(federation.Settings{"kind": "mail", "mean_row_bytes": 10_000})})
		for _, order := range unevenOrders {
			costs := opened.measureWalk(t, newDefaultSearch("text:heron", order), 1)
			t.Logf("total half %s: %d bytes; %v", order, costs[0].byteCount, costs)
			assert.LessOrEqual(t, costs[0].byteCount, int64(30e6), order)
			assert.Zero(t, costs.getSlowShare(), order)
		}
	})
}
