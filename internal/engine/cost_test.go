package engine

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// roundTrip is the latency of every source in these tests. The clock is fake, so a page's duration counts its
// consecutive requests exactly.
const roundTrip = 100 * time.Millisecond

// costCase is a walk and the bounds on what its pages cost. A zero bound is only reported.
type costCase struct {
	name                                       string
	sourceCount, rowCount, pageSize, pageCount int
	query                                      string
	order                                      api.Order
	matchRate                                  float64
	// otherPageSize, if positive, is the size of every second page.
	otherPageSize int
	// hasNoKey leaves the sources without pushdown on the time.
	hasNoKey  bool
	configure func(index int, created *testSource)

	maxFirstRoundTrips, maxRoundTripsP99 int
	maxRequests, maxRowsPerNeeded        float64
}

type walkCost struct {
	firstRoundTrips, firstRequests, firstRows int
	// roundTrips is sorted. It and the averages leave out the opening pages.
	roundTrips                               []int
	requests, rows, rowsPerNeeded, sourceMix float64
	maxTokenLength                           int
}

func setPageSize(maxPageSize int, cursorType source.CursorType) func(int, *testSource) {
	return func(_ int, created *testSource) {
		created.capabilities.MaxPageSize, created.capabilities.CursorType = maxPageSize, cursorType
	}
}

func setFixedPages(pageSize int, cursorType source.CursorType) func(int, *testSource) {
	return func(index int, created *testSource) {
		setPageSize(pageSize, cursorType)(index, created)
		created.capabilities.FixedPageSize = true
	}
}

func scatterTimes(cursorType source.CursorType, getMeanGap func(index int) time.Duration) func(int, *testSource) {
	return func(index int, created *testSource) {
		random, current := newRandom(uint64(index)+1000), baseTime
		for row := range slices.Backward(created.rows) {
			current = current.Add(-time.Duration(random.ExpFloat64() * float64(getMeanGap(index))))
			created.rows[row].time = current
		}
		setPageSize(1000, cursorType)(index, created)
	}
}

// jitterIntervals gives a source one row at a random time of each interval.
func jitterIntervals(index int, created *testSource) {
	const intervalSeconds = 150
	random := newRandom(uint64(index))
	for row := range created.rows {
		created.rows[row].time = baseTime.Add(time.Duration(row*intervalSeconds+random.IntN(intervalSeconds))*time.Second + time.Duration(index)*time.Millisecond)
	}
	setPageSize(1000, source.CursorKeyset)(index, created)
}

func listCostCases() []costCase {
	evenGap := func(int) time.Duration { return time.Minute }
	keepEvery := func(step int) func(int, *testSource) {
		return func(index int, created *testSource) {
			if index%step != step-1 {
				created.rows = nil
			}
		}
	}
	useOffsets := setPageSize(100, source.CursorOffset)
	return []costCase{
		{name: "pushed", rowCount: 500, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRequests: 6, maxRowsPerNeeded: 1.2},
		{name: "pushed, no key", hasNoKey: true, rowCount: 500, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRequests: 10.1, maxRowsPerNeeded: 2.21},
		{name: "pushed, offsets, no key", hasNoKey: true, rowCount: 500, configure: useOffsets, maxRoundTripsP99: 1, maxRequests: 6, maxRowsPerNeeded: 1.2},
		{name: "pushed, keysets", hasNoKey: true, rowCount: 500, configure: setPageSize(100, source.CursorKeyset), maxRoundTripsP99: 1, maxRequests: 6, maxRowsPerNeeded: 1.01},
		{name: "pushed, fixed pages of 25, no key", hasNoKey: true, rowCount: 500, maxRoundTripsP99: 4, configure: func(_ int, created *testSource) {
			created.capabilities.MaxPageSize, created.capabilities.FixedPageSize = 25, true
		}},
		{name: "pushed, fixed pages of 30, no key, 20 sources", hasNoKey: true, sourceCount: 20, rowCount: 1000, maxRoundTripsP99: 1, configure: setFixedPages(30, source.CursorOpaque)},
		{name: "pushed, page numbers, no key", hasNoKey: true, rowCount: 500, maxRoundTripsP99: 1, configure: setFixedPages(30, source.CursorPageNumber)},
		{name: "newest, page numbers, no range", hasNoKey: true, sourceCount: 20, rowCount: 1500, order: api.OrderNewest, configure: func(index int, created *testSource) {
			scatterTimes(source.CursorPageNumber, evenGap)(index, created)
			setFixedPages(100, source.CursorPageNumber)(index, created)
		}},
		{name: "1 in 500, no key", hasNoKey: true, rowCount: 100_000, pageCount: 150, query: "zebra", matchRate: 0.002, configure: setPageSize(1000, source.CursorOpaque), maxRoundTripsP99: 1, maxRowsPerNeeded: 3.2},
		{name: "newest, no range", hasNoKey: true, rowCount: 1500, pageCount: 1500, order: api.OrderNewest, configure: scatterTimes(source.CursorOpaque, evenGap), maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRowsPerNeeded: 8.15},
		{name: "pushed, pages of 7", rowCount: 500, pageSize: 7, maxRoundTripsP99: 1, maxRowsPerNeeded: 1.3},
		{name: "pushed, one round of pages of 10", rowCount: 50, pageSize: 10, pageCount: 66, maxRoundTripsP99: 1, maxRequests: 1},
		{name: "pushed, pages of 1000", rowCount: 1000, pageSize: 1000, pageCount: 40, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRowsPerNeeded: 1.07},
		{name: "pushed, fixed pages of 25", rowCount: 500, maxRoundTripsP99: 1, configure: func(_ int, created *testSource) {
			created.capabilities.MaxPageSize, created.capabilities.FixedPageSize = 25, true
		}},
		{name: "pushed, one source", sourceCount: 1, rowCount: 20_000, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRequests: 1, maxRowsPerNeeded: 1.03},
		{name: "pushed, 13 sources", sourceCount: 13, rowCount: 12_000, pageCount: 3000, configure: makeIDsDistinct, maxRoundTripsP99: 1, maxRequests: 6.01, maxRowsPerNeeded: 1.13},
		{name: "pushed, 13 sources, source pages of 10", sourceCount: 13, rowCount: 2000, pageSize: 130, pageCount: 150, maxRoundTripsP99: 1, configure: func(index int, created *testSource) {
			makeIDsDistinct(index, created)
			created.capabilities.MaxPageSize = 10
		}},
		{name: "pushed, 60 sources, source pages of 10", rowCount: 500, configure: setPageSize(10, source.CursorOpaque), maxRoundTripsP99: 1},
		{name: "pushed, 3 sources, pages of 1", sourceCount: 3, rowCount: 500, pageSize: 1, pageCount: 1000, maxRoundTripsP99: 1},
		{name: "pushed, 3 sources, short replies", sourceCount: 3, rowCount: 6000, configure: func(index int, created *testSource) {
			created.shorten = func(start, rowCount int) int { return 1 + newRandom(uint64(start+index)).IntN(rowCount) }
		}},
		{name: "pushed, a third empty", rowCount: 600, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, configure: func(index int, created *testSource) {
			created.rows = created.rows[:len(created.rows)*min(index%3, 1)]
		}},
		{name: "pushed, 3 of 60 have rows", rowCount: 8000, configure: keepEvery(20), maxFirstRoundTrips: 2, maxRoundTripsP99: 1},
		{name: "half", rowCount: 1000, query: "tag:hit", matchRate: 0.5, configure: setPageSize(1000, source.CursorOpaque), maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRowsPerNeeded: 2},
		{name: "half, text", rowCount: 1000, query: "zebra", matchRate: 0.5, configure: setPageSize(1000, source.CursorOpaque), maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRowsPerNeeded: 2},
		{name: "half, 3 sources", sourceCount: 3, rowCount: 20_000, query: "tag:hit", matchRate: 0.5, configure: setPageSize(1000, source.CursorOpaque), maxRoundTripsP99: 1},
		{name: "inexact, one source", sourceCount: 1, rowCount: 20_000, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, configure: func(index int, created *testSource) {
			setPageSize(1000, source.CursorKeyset)(index, created)
			created.setPushdown(query.PushdownInexact)
		}},
		{name: "1 in 20", rowCount: 8000, query: "tag:hit", matchRate: 0.05, configure: setPageSize(1000, source.CursorOpaque), maxFirstRoundTrips: 2, maxRoundTripsP99: 1},
		{name: "1 in 500", rowCount: 100_000, pageCount: 150, query: "zebra", matchRate: 0.002, configure: setPageSize(1000, source.CursorOpaque), maxFirstRoundTrips: 2, maxRoundTripsP99: 1, maxRowsPerNeeded: 1.6},
		{name: "1 in 500, pages of 100", rowCount: 60_000, pageCount: 100, query: "zebra", matchRate: 0.002, maxRoundTripsP99: 1},
		{name: "1 in 500, offset pages of 100", rowCount: 60_000, pageCount: 100, query: "zebra", matchRate: 0.002, configure: setPageSize(100, source.CursorOffset), maxRoundTripsP99: 2},
		{name: "newest", rowCount: 1500, pageCount: 1500, order: api.OrderNewest, configure: scatterTimes(source.CursorOpaque, evenGap), maxFirstRoundTrips: 1, maxRoundTripsP99: 1, maxRowsPerNeeded: 6},
		{name: "newest, 20 sources", sourceCount: 20, rowCount: 4000, pageCount: 1500, order: api.OrderNewest, configure: scatterTimes(source.CursorOpaque, evenGap), maxRoundTripsP99: 1, maxRowsPerNeeded: 6},
		{name: "newest, keysets", rowCount: 1500, pageCount: 1500, order: api.OrderNewest, configure: scatterTimes(source.CursorKeyset, evenGap), maxRoundTripsP99: 1, maxRowsPerNeeded: 6},
		{name: "newest, offsets", rowCount: 1500, pageCount: 1500, order: api.OrderNewest, configure: scatterTimes(source.CursorOffset, evenGap), maxRoundTripsP99: 1, maxRowsPerNeeded: 6},
		{name: "newest, strict turns", rowCount: 500, order: api.OrderNewest, maxRoundTripsP99: 1, maxRowsPerNeeded: 6},
		{name: "oldest, jittered intervals", rowCount: 1000, pageCount: 1000, order: api.OrderOldest, configure: jitterIntervals, maxRoundTripsP99: 1, maxRequests: 51, maxRowsPerNeeded: 6},
		{name: "oldest, changing page size", rowCount: 2500, otherPageSize: 1000, pageCount: 250, order: api.OrderOldest, configure: jitterIntervals, maxRoundTripsP99: 1},
		{name: "newest, Zipf shares", rowCount: 5000, order: api.OrderNewest, maxFirstRoundTrips: 1, maxRoundTripsP99: 1, configure: scatterTimes(source.CursorOpaque, func(index int) time.Duration {
			return time.Minute * time.Duration(index+1)
		})},
		{name: "newest, bursts", rowCount: 1000, order: api.OrderNewest, maxFirstRoundTrips: 1, maxRoundTripsP99: 2, configure: func(index int, created *testSource) {
			random, current := newRandom(uint64(index)+1000), baseTime
			for row := range created.rows {
				if (row+index*7)%400 >= 120 {
					current = current.Add(time.Duration(random.ExpFloat64() * float64(time.Minute)))
				}
				created.rows[row].time = current
			}
		}},
		{name: "newest, half", rowCount: 1000, query: "tag:hit", matchRate: 0.5, order: api.OrderNewest, configure: scatterTimes(source.CursorOpaque, evenGap), maxRoundTripsP99: 2},
		{name: "newest, 1 in 500", rowCount: 40_000, pageCount: 50, query: "zebra", matchRate: 0.002, order: api.OrderNewest, configure: scatterTimes(source.CursorOpaque, evenGap), maxRoundTripsP99: 1, maxRowsPerNeeded: 1.3},
	}
}

func (c *costCase) buildSources() []*testSource {
	return newTestSources(c.sourceCount, c.rowCount, func(index int, created *testSource) {
		created.latency = func() time.Duration { return roundTrip }
		if !c.hasNoKey {
			created.setTimePushdown(query.PushdownExact)
		}
		if c.matchRate > 0 {
			random := newRandom(uint64(index))
			created.setPushdown(query.PushdownNone)
			for row := range created.rows {
				created.rows[row].isMatch = random.Float64() < c.matchRate
			}
		}
		if c.configure != nil {
			c.configure(index, created)
		}
	})
}

func takeCounts(sources []*testSource) (requestCount, rowCount int) {
	synctest.Wait()
	for _, each := range sources {
		each.mutex.Lock()
		requestCount, rowCount = requestCount+each.requestCount, rowCount+each.rowCount
		each.requestCount, each.rowCount = 0, 0
		each.mutex.Unlock()
	}
	return requestCount, rowCount
}

func (c *costCase) measure(t *testing.T) (cost walkCost) {
	t.Helper()
	const openingPages = 10
	sources := c.buildSources()
	node, request := newTestEngine(t, sources), api.SearchRequest{Query: c.query, Order: c.order}
	var firstScanned, lastScanned int64
	for pageIndex := range c.pageCount {
		request.PageSize = new(cmp.Or(pageIndex%2*c.otherPageSize, c.pageSize))
		start := time.Now()
		page := requirePage(t, node, request)
		roundTrips := int(time.Since(start) / roundTrip)
		requestCount, rowCount := takeCounts(sources)
		request, lastScanned = api.SearchRequest{PageToken: page.NextPageToken}, page.RowsScanned
		cost.maxTokenLength = max(cost.maxTokenLength, len(page.NextPageToken))
		if pageIndex == 0 {
			cost.firstRoundTrips, cost.firstRequests, cost.firstRows = roundTrips, requestCount, rowCount
		}
		if pageIndex < openingPages {
			firstScanned = page.RowsScanned
			continue
		}
		sourceNames := map[string]bool{}
		for _, row := range page.Rows {
			sourceNames[row.Source] = true
		}
		pageCount := float64(c.pageCount - openingPages)
		cost.roundTrips = append(cost.roundTrips, roundTrips)
		cost.requests += float64(requestCount) / pageCount
		cost.rows += float64(rowCount) / pageCount
		cost.sourceMix += float64(len(sourceNames)) / pageCount
	}
	slices.Sort(cost.roundTrips)
	cost.rowsPerNeeded = cost.rows * float64(len(cost.roundTrips)) / float64(lastScanned-firstScanned)
	return cost
}

func (c walkCost) getPercentile(percent int) int {
	return c.roundTrips[(len(c.roundTrips)-1)*percent/100]
}

func (c walkCost) String() string {
	oneRoundTrip, _ := slices.BinarySearch(c.roundTrips, 2)
	return fmt.Sprintf("first page: %d round trips, %d requests, %d rows; later: p50 %d, p99 %d, %.2f%% above one, %.1f requests, %.0f rows, %.2f for each needed, %.1f sources; token %d",
		c.firstRoundTrips, c.firstRequests, c.firstRows, c.getPercentile(50), c.getPercentile(99),
		100-100*float64(oneRoundTrip)/float64(len(c.roundTrips)), c.requests, c.rows, c.rowsPerNeeded, c.sourceMix, c.maxTokenLength)
}

// TestPageCost holds the number of consecutive round trips and the load on the sources. With -v it prints them.
func TestPageCost(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	for _, current := range listCostCases() {
		current.sourceCount, current.pageSize, current.pageCount = cmp.Or(current.sourceCount, 60), cmp.Or(current.pageSize, 50), cmp.Or(current.pageCount, 300)
		current.query = cmp.Or(current.query, matchQuery)
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cost := current.measure(t)
				t.Logf("%s: %v", current.name, cost)
				for name, pair := range map[string][2]float64{
					"round trips of the first page": {float64(cost.firstRoundTrips), float64(current.maxFirstRoundTrips)},
					"round trips at p99":            {float64(cost.getPercentile(99)), float64(current.maxRoundTripsP99)},
					"requests a page":               {cost.requests, current.maxRequests},
					"rows for each row needed":      {cost.rowsPerNeeded, current.maxRowsPerNeeded},
				} {
					if pair[1] > 0 {
						require.LessOrEqual(t, pair[0], pair[1]+1e-9, name)
					}
				}
			})
		})
	}
}
