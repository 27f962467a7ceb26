package engine

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	simscenario "github.com/fedsearch/fedsearch/internal/sim/scenario"
)

var (
	unevenSeed      = flag.Uint64("uneven.seed", 1, "first seed of the tests on random federations")
	unevenSeedCount = flag.Uint64("uneven.seeds", 12, "number of seeds of the tests on random federations")
)

const (
	unevenWalkCount = 25
	// earlyPageCount is the number of pages during which a time order knows little about its sources.
	earlyPageCount = 5
	// maxLateShare bounds the late next pages of the default size, in all orders together, and maxOrderLateShare those of any size in
	// one order. maxEarlyLateShare bounds the late first pages, and the late early pages after them.
	maxLateShare, maxOrderLateShare, maxEarlyLateShare = 0.02, 0.03, 0.05
)

var unevenOrders = []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest}

// runSeeds calls run for extraSeeds and each seed of the flags, concurrently and on a fake clock.
func runSeeds(t *testing.T, run func(t *testing.T, seed uint64), extraSeeds ...uint64) {
	t.Helper()
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	seeds := slices.Clone(extraSeeds)
	for offset := range *unevenSeedCount {
		seeds = append(seeds, *unevenSeed+offset)
	}
	t.Run("seed", func(t *testing.T) {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { run(t, seed) })
			})
		}
	})
}

// TestUnevenFederations holds the share of late pages in the most popular searches of workloads/uneven.yaml. With -v it prints
// their cost, and the cause of the late ones.
func TestUnevenFederations(t *testing.T) {
	var mutex sync.Mutex
	costs := map[api.Order]pageCosts{}
	runSeeds(t, func(t *testing.T, seed uint64) {
		t.Helper()
		generated, err := simscenario.Generate(seed, nil)
		require.NoError(t, err)
		opened, random := openSimulatedFederation(t, generated.Federation), newRandom(seed)
		for _, searched := range generated.Searches {
			if searched.Weight >= 1.0/unevenWalkCount {
				walk := opened.measureWalk(t, searched, 5+random.IntN(36))
				mutex.Lock()
				costs[searched.Order] = append(costs[searched.Order], walk...)
				mutex.Unlock()
			}
		}
	})
	require.False(t, t.Failed())
	var pooled pageCosts
	for _, order := range unevenOrders {
		resumes := costs[order].selectPages(func(page pageCost) bool { return page.index > 0 })
		ofDefaultSize := costs[order].selectPages(func(page pageCost) bool { return page.pageSize == api.DefaultPageSize })
		first := ofDefaultSize.selectPages(func(page pageCost) bool { return page.index == 0 })
		next := ofDefaultSize.selectPages(func(page pageCost) bool { return page.index > 0 })
		early := next.selectPages(func(page pageCost) bool { return page.index < earlyPageCount })
		t.Logf("total %s, first pages: %v", order, first)
		t.Logf("total %s, pages 2 to 5: %v", order, early)
		t.Logf("total %s, next pages: %v", order, next)
		t.Logf("total %s, next pages of any size: %v", order, resumes)
		assert.Less(t, first.getLateShare(), maxEarlyLateShare, order)
		assert.Less(t, early.getLateShare(), maxEarlyLateShare, order)
		assert.Less(t, resumes.getLateShare(), maxOrderLateShare, order)
		pooled = append(pooled, next...)
	}
	t.Logf("total next pages: %v", pooled)
	assert.Less(t, pooled.getLateShare(), maxLateShare)
}
