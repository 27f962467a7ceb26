package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxOddSeconds is the distance from baseTime, in either direction, that RFC 3339 can express.
const maxOddSeconds = 6e10

// oddTimes holds functions that map the position of a row, from 0 to 1, to its seconds after baseTime.
var oddTimes = []struct {
	name       string
	getSeconds func(fraction float64) float64
}{
	{"one time", func(float64) float64 { return 0 }},
	{"two times", func(fraction float64) float64 { return math.Round(fraction) * maxOddSeconds }},
	{"nanoseconds", func(fraction float64) float64 { return fraction * 1e-5 }},
	{"all years", func(fraction float64) float64 { return (2*fraction - 1) * maxOddSeconds }},
	{"growing gaps", func(fraction float64) float64 { return maxOddSeconds * math.Pow(1e-17, 1-fraction) }},
	{"shrinking gaps", func(fraction float64) float64 { return -maxOddSeconds * math.Pow(1e-17, fraction) }},
	{"distant clusters", func(fraction float64) float64 { return math.Floor(fraction*7)*1e9 + fraction }},
	{"outliers", func(fraction float64) float64 { return math.Trunc((fraction-0.5)*2.01)*maxOddSeconds + fraction*1000 }},
	{"a long run of ties", func(fraction float64) float64 { return 1e6 * (min(fraction, 0.2) + max(fraction, 0.8)) }},
}

func newOddSource(random *rand.Rand, name string) (created *testSource, description string) {
	maxPageSize, rowsPerMatch, times := pick(random, 1, 2, 10, 100, 100), pick(random, 1, 20, 500, math.MaxInt), pick(random, oddTimes...)
	created = newTestSource(name, maxPageSize*pick(random, 3, 200), func(int) bool { return random.IntN(rowsPerMatch) == 0 })
	for index := range created.rows {
		seconds, fraction := math.Modf(times.getSeconds(float64(index) / float64(len(created.rows)-1)))
		created.rows[index].time = time.Unix(baseTime.Unix()+int64(seconds), int64(fraction*1e9)).UTC()
	}
	created.setPushdown(query.PushdownNone)
	created.setTimePushdown(pick(random, query.PushdownExact, query.PushdownExact, query.PushdownInexact))
	capabilities := &created.capabilities
	capabilities.MaxPageSize = maxPageSize
	capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber)
	capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber
	capabilities.OrderedBy.Field = pick(random, "", source.TimeField)
	latencies := newRandom(random.Uint64())
	created.latency = func() time.Duration { return time.Duration(1+latencies.IntN(300)) * time.Millisecond }
	return created, fmt.Sprintf("%s, %d rows, 1 in %d, pages of %d, cursor type %d, %s range, ordered by %q",
		times.name, len(created.rows), rowsPerMatch, maxPageSize, capabilities.CursorType, capabilities.Schema[2].Pushdown, capabilities.OrderedBy.Field)
}

// TestPlannerOnOddTimes walks seekable sources whose times defeat every estimate of their spacing.
func TestPlannerOnOddTimes(t *testing.T) {
	seeds := []uint64{501544, 502927, 601281} // The pages end long before the forecasts expect.
	for seed := *firstSeed; seed < *firstSeed+*seedCount/20; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { checkOddTimes(t, seed) })
	}
}

func checkOddTimes(t *testing.T, seed uint64) {
	// A page that another source ends early discards a round of reads, and their second reads.
	const maxRequestsPerReply, maxUnusedRequestsPerPage = 8, 300
	random := newRandom(seed)
	sources := make([]*testSource, pick(random, 1, 1, 2, 5))
	descriptions := make([]string, len(sources))
	for index := range sources {
		sources[index], descriptions[index] = newOddSource(random, fmt.Sprint("s", index))
	}
	node := newLimitedEngine(t, sources, smallMemoryLimit)
	request := api.SearchRequest{Query: matchQuery, Order: pick(random, allOrders...), PageSize: new(pick(random, 50, 1000))}
	opened := requireOpened(t, node, request)
	var pages []*Page
	var names []string
	for token := opened.text; token != ""; token = pages[len(pages)-1].NextPageToken {
		require.Less(t, len(pages), maxTestPages/10, "walk did not end")
		pages = append(pages, requirePage(t, node, api.SearchRequest{PageToken: token}))
		names = append(names, listRowNames(pages[len(pages)-1].Rows)...)
	}
	require.True(t, slices.Equal(mergeReference(sources, opened.token.Plan), names), "the rows differ from the reference")
	for index, each := range sources {
		var requestCount int
		each.update(func() { requestCount = each.requestCount })
		replyCount := len(each.rows) / max(each.capabilities.MaxPageSize-1, 1)
		require.LessOrEqual(t, requestCount, maxRequestsPerReply*replyCount+maxUnusedRequestsPerPage*len(pages), descriptions[index])
	}
	if index := random.IntN(len(pages)); index > 0 {
		requireSameReply(t, pages[index], readSequentially(t, node, api.SearchRequest{PageToken: pages[index-1].NextPageToken}))
	}
}

func TestScanOfASmallSourceReadsFewPagesPastItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newTestSources(1, 30, func(_ int, created *testSource) {
			created.capabilities.CursorType = source.CursorOffset
			created.capabilities.MaxPageSize = 10
			created.latency = func() time.Duration { return listRoundTrip }
		})
		page := requirePage(t, newTestEngine(t, sources), api.SearchRequest{Query: "*", PageSize: new(1000)})
		require.Len(t, page.Rows, 30)
		require.LessOrEqual(t, page.SourceRequestCount, 20)
	})
}

// Heads that tie put the horizon of a scan at the least head.
func TestScanInsideTiesAsksForWholeReplies(t *testing.T) {
	sources := newSparseSources(2, func(created *testSource) {
		created.rows = created.rows[:3000]
		for index := range created.rows {
			created.rows[index].time = baseTime.AddDate(0, 0, index/300)
		}
	})
	node := newTestEngine(t, sources)
	request := api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, PageSize: new(1)}
	require.Len(t, requireWalk(t, node, request), 60)
	sources[0].update(func() { require.LessOrEqual(t, sources[0].requestCount, 200) })
}

func TestSplitScanEndsItsPagesWhenEveryReplyIsEmpty(t *testing.T) {
	for _, order := range allOrders {
		t.Run(string(order)+" without latency", func(t *testing.T) { checkScanOfEmptyReplies(t, order, 0) })
		runOnFakeClock(t, string(order), func(t *testing.T) { checkScanOfEmptyReplies(t, order, time.Millisecond) })
	}
}

func checkScanOfEmptyReplies(t *testing.T, order api.Order, latency time.Duration) {
	sources := newSparseSources(1, func(created *testSource) { created.latency = func() time.Duration { return latency } })
	node := newTestEngine(t, sources)
	page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: order})
	sources[0].update(func() { sources[0].emptyReplies = map[int]int{0: math.MaxUint16} })
	for range 20 {
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		require.Empty(t, page.Rows)
		require.LessOrEqual(t, page.SourceRequestCount, 4000)
	}
	require.LessOrEqual(t, page.SourceRequestCount, 100, "the debt has not ended the splitting")
}

// While the merge waits for a slow source, another stream must not read the replies that lie beyond the page's scan_limit.
func TestStreamDoesNotReadAheadBeyondTheScanLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newTestSources(2, 100, func(int, *testSource) {})
		sources[0].latency = func() time.Duration { return time.Second }
		sources[1].emptyReplies = map[int]int{0: math.MaxUint16}
		page := requirePage(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
		require.Equal(t, api.StopScanLimit, page.StopReason)
		require.LessOrEqual(t, page.SourceRequestCount, 3*merge.MaxMatchlessReplies)
	})
}

// A source with a MaxLimit, such as an IMAP folder, reads many source pages in one request.
func TestScanAsksForLongRepliesUpToMaxLimit(t *testing.T) {
	const rowCount, maxLimit = 20_000, 4096
	for _, order := range allOrders {
		for _, matchOffset := range []int{0, 250, 499} {
			created := newTestSource("folder", rowCount, func(index int) bool { return index%500 == matchOffset })
			created.setPushdown(query.PushdownNone)
			created.setTimePushdown(query.PushdownExact)
			created.capabilities.CursorType = source.CursorKeyset
			created.capabilities.MaxPageSize = 200
			created.capabilities.MaxLimit = maxLimit
			page := requirePage(t, newTestEngine(t, []*testSource{created}), api.SearchRequest{Query: matchQuery, Order: order})
			require.Len(t, page.Rows, 40)
			require.LessOrEqual(t, page.SourceRequestCount, rowCount/maxLimit+3, order)
		}
	}
}
