package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newCostlyScan returns a filtered source whose last row alone matches. A page scans 1,200 rows of such sources.
func newCostlyScan(name string, rowCount int, getTime func(index int) time.Time) *testSource {
	created := newTestSource(name, rowCount, func(index int) bool { return index == rowCount-1 })
	created.setPushdown(query.PushdownNone)
	created.setTimePushdown(query.PushdownExact)
	created.capabilities.NullKeys, created.capabilities.RowCost = source.NullKeysFirst, 100
	for index := range created.rows {
		created.rows[index].time = getTime(index)
	}
	return created
}

// requireAllMatches requires that earlier and at most maxPageCount pages from request hold each match of sources once.
func requireAllMatches(t *testing.T, node *Engine, request api.SearchRequest, maxPageCount int, sources []*testSource, earlier []api.Row) {
	t.Helper()
	var expected []string
	for _, each := range sources {
		for _, row := range each.rows {
			if row.isMatch {
				expected = append(expected, getRowName(each, row))
			}
		}
	}
	for pageCount := 0; len(earlier) < len(expected); pageCount++ {
		require.Less(t, pageCount, maxPageCount, "%d of %d rows have come", len(earlier), len(expected))
		var rows []api.Row
		rows, request = readPages(t, node, request, 1)
		earlier = append(earlier, rows...)
	}
	requireSameNames(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(listRowNames(earlier))))
}

func TestScanInARunOfTiesReachesItsMatch(t *testing.T) {
	t.Parallel()
	for _, rowCount := range []int{1190, 1201, 1230, 1290, 2450} {
		sources := []*testSource{newCostlyScan("a", rowCount, func(int) time.Time { return baseTime })}
		node := newTestEngine(t, sources)
		requireAllMatches(t, node, startWithFrontier(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest}), 8, sources, nil)
	}
}

// A bound has no fraction of a microsecond, so each page starts before the rows of all these sources.
func TestScanOfTimesWithinOneMicrosecondAdvances(t *testing.T) {
	t.Parallel()
	var sources []*testSource
	for _, name := range []string{"a", "b", "c"} {
		sources = append(sources, newCostlyScan(name, 1800, func(index int) time.Time { return baseTime.Add(time.Duration(index / 2)) }))
	}
	node := newTestEngine(t, sources)
	requireAllMatches(t, node, startWithFrontier(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest}), 20, sources, nil)
}

// newFederationWithScans returns 600 sources, of which the first scanCount are costly scans of rowCount rows.
func newFederationWithScans(scanCount, rowCount int) []*testSource {
	random := newRandom(1)
	sources := federationShape{sourceCount: 600, rowCount: 600, hasEqualSizes: true}.generate(random)
	for index, each := range sources {
		each.rows[0].time = baseTime.AddDate(2, 0, index)
		if times := generateWorkingTimes(random, rowCount); index < scanCount {
			sources[index] = newCostlyScan(each.name, rowCount, func(index int) time.Time { return times[index] })
		}
	}
	return sources
}

func TestFailedSourceDoesNotStallTheScanOfOthers(t *testing.T) {
	runOnFakeClock(t, "outage", func(t *testing.T) {
		sources := newFederationWithScans(40, 200)
		sources[0] = newCostlyScan(sources[0].name, 3000, func(index int) time.Time { return baseTime.AddDate(-9, 0, 0).Add(time.Duration(index) * time.Second) })
		node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
		_, request := readPages(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, PageSize: new(500), AllowIncomplete: true}, 1)
		setOutage(sources[:1], true)
		requireAllMatches(t, node, request, 25, sources[1:], nil)
	})
}

func TestRecoveredScansCatchUpInAFullToken(t *testing.T) {
	skipLongWalks(t)
	runOnFakeClock(t, "outage", func(t *testing.T) {
		sources := newFederationWithScans(100, 1000)
		node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
		request := api.SearchRequest{Order: api.OrderOldest, AllowIncomplete: true}
		request.Query = findLongestQuery(node, request)
		setOutage(sources[:100], true)
		rows, request := readPages(t, node, request, 1)
		setOutage(sources, false)
		time.Sleep(time.Hour)
		requireAllMatches(t, node, request, 400, sources, rows)
	})
}

func TestInterleaveContinuesAfterAllItsSourcesHaveTimedOut(t *testing.T) {
	runOnFakeClock(t, "outage", func(t *testing.T) {
		sources := federationShape{sourceCount: 600, rowCount: 3000, hasEqualSizes: true}.generate(newRandom(1))
		node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
		request := api.SearchRequest{AllowIncomplete: true}
		request.Query = findLongestQuery(node, request)
		rows, request := readPages(t, node, request, 1)
		setLatency := func(latency time.Duration) {
			for _, each := range sources {
				each.update(func() { each.latency = func() time.Duration { return latency } })
			}
		}
		setLatency(time.Hour)
		start := time.Now()
		_, request = readPages(t, node, request, 1)
		require.LessOrEqual(t, time.Since(start), 8*testTimeout, "the sources time out one after another")
		setLatency(0)
		time.Sleep(time.Hour)
		request.PageSize = new(500)
		requireAllMatches(t, node, request, 20, sources, rows)
	})
}

// TestFrontierKeepsEachRowOnceAcrossOutages fails and heals sources at random, so that they share keys behind the frontier.
func TestFrontierKeepsEachRowOnceAcrossOutages(t *testing.T) {
	runRandomCases(t, 5, func(t *testing.T, random *rand.Rand) {
		const lastOutagePage = 60
		timeCount := pick(random, 3, 10, 40, 1000)
		sources := newTestSources(2+random.IntN(7), 0, func(_ int, created *testSource) { fillRandomly(random, created, timeCount) })
		node := newTestEngine(t, sources)
		request := api.SearchRequest{Query: matchQuery, Order: pick(random, allOrders[1:]...)}
		expected := mergeReference(sources, requireOpened(t, node, request).token.Plan)
		request = startWithFrontier(t, node, request)
		var rows []api.Row
		for pageCount := 0; request.PageToken != ""; pageCount++ {
			require.Less(t, pageCount, lastOutagePage+40*len(sources), "walk did not end")
			for _, each := range sources {
				if random.IntN(4) == 0 || pageCount > lastOutagePage {
					setOutage([]*testSource{each}, random.IntN(2) == 0 && pageCount <= lastOutagePage)
				}
			}
			time.Sleep(time.Hour)
			request.AllowIncomplete, request.PageSize = true, new(pick(random, 1, 3, 10))
			page := requirePage(t, node, request)
			rows, request.PageToken = append(rows, page.Rows...), page.NextPageToken
		}
		requireUnmarkedRowsOnce(t, rows, len(expected))
	}, 124, 167)
}

// fillRandomly gives created up to 40 rows with about timeCount distinct times, and random capabilities.
func fillRandomly(random *rand.Rand, created *testSource, timeCount int) {
	rowsPerMatch, times := pick(random, 1, 1, 3, 10), make([]time.Time, random.IntN(40))
	for index := range times {
		times[index] = baseTime.Add(time.Duration(random.IntN(timeCount)) * pick(random, time.Second, time.Second, time.Millisecond))
	}
	if slices.SortFunc(times, time.Time.Compare); random.IntN(3) == 0 {
		clear(times[:min(len(times), random.IntN(5))])
	}
	for index := range times {
		created.rows = append(created.rows, testRow{key: 10 * (index + 1), isMatch: random.IntN(rowsPerMatch) == 0, time: times[index]})
	}
	capabilities := &created.capabilities
	if random.IntN(2) == 0 {
		created.setPushdown(query.PushdownNone)
		capabilities.RowCost = pick(random, 1, 20_000)
	}
	capabilities.NullKeys, capabilities.MaxPageSize = source.NullKeysFirst, pick(random, 2, 5, 100)
	capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOffset)
	if random.IntN(6) > 0 {
		created.setTimePushdown(pick(random, query.PushdownExact, query.PushdownExact, query.PushdownInexact))
	}
}

// The bound of "a" is rounded down to a day, so it precedes every row of "b" on each page.
func TestScanEndsAtItsLimitBesideARoundedBound(t *testing.T) {
	t.Parallel()
	for _, hasFrontier := range []bool{false, true} {
		for _, pushdown := range []query.Pushdown{query.PushdownNone, query.PushdownExact} {
			times := []time.Time{baseTime.AddDate(-5, 0, 0), baseTime.Add(2 * time.Hour)}
			sparse := newCostlyScan("a", 2, func(index int) time.Time { return times[index] })
			sparse.rows[0].isMatch = true
			sparse.setTimePushdown(query.PushdownNone)
			dense := newCostlyScan("b", 6000, func(index int) time.Time { return baseTime.Add(time.Duration(index) * time.Second) })
			dense.setTimePushdown(pushdown)
			sources := []*testSource{sparse, dense}
			node, request := newTestEngine(t, sources), api.SearchRequest{Query: matchQuery, Order: api.OrderOldest}
			if hasFrontier {
				request = startWithFrontier(t, node, request)
			}
			rows, request := readPages(t, node, request, 3)
			require.Len(t, rows, 1, "frontier: %t, pushdown: %v", hasFrontier, pushdown)
			requireAllMatches(t, node, request, 10, sources, rows)
		}
	}
}
