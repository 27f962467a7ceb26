package engine

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const faultyName = "source-001"

// runOnFakeClock runs check as a subtest in which timeouts and backoff take no real time.
func runOnFakeClock(t *testing.T, name string, check func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			check(t)
			time.Sleep(2 * testTimeout)
		})
	})
}

// goBackAt returns a fault that serves the rows up to index end, and then leads back to index start.
func goBackAt(start, end int) func(*testReply) error {
	return func(reply *testReply) error {
		if reply.start < end && reply.end >= end {
			reply.end, reply.next = end, start
		}
		return nil
	}
}

type faultCase struct {
	name      string
	configure func(faulty *testSource)
	fault     func(reply *testReply) error
	code      api.SourceCode
	// mayRepeat is true for a cycle that bounded state cannot catch before a duplicate.
	mayRepeat bool
}

func listFaultCases() []faultCase {
	mint := func(faulty *testSource) { faulty.mintsCursors = true }
	useOffsets := func(faulty *testSource) { faulty.capabilities.CursorType = source.CursorOffset }
	usePagesOfTen := func(faulty *testSource) {
		faulty.capabilities.MaxPageSize, faulty.capabilities.FixedPageSize, faulty.mintsCursors = 10, true, true
	}
	orderByID := func(faulty *testSource) {
		faulty.mintsCursors = true
		faulty.setOrderedByID(true)
	}
	fromRow100 := func(change func(reply *testReply)) func(*testReply) error {
		return func(reply *testReply) error {
			if reply.start >= 100 {
				change(reply)
			}
			return nil
		}
	}
	return []faultCase{
		{name: "one row too many", fault: fromRow100(func(reply *testReply) { reply.end++ }), code: api.SourceOverlongPage},
		{name: "cursor longer than declared", code: api.SourceOverlongPage,
			fault: fromRow100(func(reply *testReply) { reply.cursor = source.NewCursor(strings.Repeat("?", 25)) })},
		{name: "same cursor again", fault: fromRow100(func(reply *testReply) { reply.cursor = reply.request.Cursor }), code: api.SourceCursorLoop},
		{name: "empty-string cursor", fault: fromRow100(func(reply *testReply) { reply.cursor = source.NewCursor("") }), code: api.SourceCursorLoop},
		{name: "same page under new cursors", configure: usePagesOfTen, fault: goBackAt(100, 110), code: api.SourceCursorLoop},
		{name: "cycle of 2 pages", configure: usePagesOfTen, fault: goBackAt(100, 120), code: api.SourceCursorLoop},
		{name: "cycle of 3 pages", configure: usePagesOfTen, fault: goBackAt(100, 130), code: api.SourceCursorLoop},
		{name: "cycle of 50 pages", configure: usePagesOfTen, fault: goBackAt(100, 600), code: api.SourceCursorLoop},
		{name: "cycle of 2 pages that starts inside a reply", configure: mint, fault: goBackAt(404, 604), code: api.SourceCursorLoop},
		{name: "cycle beyond the history", fault: goBackAt(100, 2300), code: api.SourceCursorLoop, mayRepeat: true, configure: func(faulty *testSource) {
			faulty.rows = newTestSource(faultyName, 2400, matchAll).rows
		}},
		{name: "cycle of 50 pages with ordered_by", configure: orderByID, fault: goBackAt(100, 600), code: api.SourceCursorLoop},
		{name: "restart after 600 rows", configure: mint, fault: goBackAt(0, 600), code: api.SourceCursorLoop},
		{name: "restart through a leading empty reply", fault: goBackAt(0, 600), code: api.SourceCursorLoop, configure: func(faulty *testSource) {
			faulty.emptyReplies = map[int]int{0: 1}
		}},
		{name: "last row served again", configure: mint, fault: fromRow100(func(reply *testReply) { reply.start, reply.end, reply.next = reply.start-1, reply.end-1, reply.end-1 }), code: api.SourceCursorLoop},
		{name: "first page for ever", configure: mint, code: api.SourceCursorLoop, fault: func(reply *testReply) error {
			reply.start, reply.end = 0, reply.end-reply.start
			return nil
		}},
		{name: "first page for ever at any offset", configure: useOffsets, code: api.SourceCursorLoop, fault: fromRow100(func(reply *testReply) { reply.start, reply.end = 0, reply.end-reply.start })},
		{name: "offset that goes back", configure: useOffsets, fault: goBackAt(100, 130), code: api.SourceCursorLoop},
		{name: "offset that skips", configure: useOffsets, fault: fromRow100(func(reply *testReply) { reply.next++ }), code: api.SourceInvalidResponse},
	}
}

// TestFaultyReplyIsRejected checks that a fault is named, delivers nothing, and leaves a position from which the
// walk is whole once the source has recovered.
func TestFaultyReplyIsRejected(t *testing.T) {
	for _, current := range listFaultCases() {
		for _, pageSize := range []int{1, 7, 50, 1000} {
			for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest} {
				runOnFakeClock(t, fmt.Sprintf("%s, pages of %d, %s", current.name, pageSize, order), func(t *testing.T) {
					current.check(t, api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize})
				})
			}
		}
	}
}

func (c faultCase) check(t *testing.T, request api.SearchRequest) {
	sources := newTestSources(3, 700, func(int, *testSource) {})
	faulty := sources[1]
	if c.configure != nil {
		c.configure(faulty)
	}
	node := newTestEngine(t, sources)
	expected := requireWalk(t, node, api.SearchRequest{Query: request.Query, Order: request.Order})
	faulty.update(func() { faulty.intercept = c.fault })
	names, request, err := walkUntilError(t, node, request)
	failure := requireSourceFailure(t, err, faultyName, c.code)

	distinctCount := 0
	for distinctCount < min(len(names), len(expected)) && names[distinctCount] == expected[distinctCount] {
		distinctCount++
	}
	if distinctCount < len(names) {
		require.True(t, c.mayRepeat && request.Order != api.OrderOldest, "row %d is %s", distinctCount, names[distinctCount])
		rowOffset, err := strconv.Atoi(regexp.MustCompile(`from row_offset (\d+)`).FindStringSubmatch(failure.Detail)[1])
		require.NoError(t, err)
		require.LessOrEqual(t, rowOffset, distinctCount)
		require.Less(t, len(names), 4*distinctCount)
		return
	}
	faulty.update(func() { faulty.intercept = nil })
	require.Equal(t, expected, append(names, requireWalk(t, node, request)...))
}

func TestEmptyReplies(t *testing.T) {
	runOnFakeClock(t, "thousands are not a loop or the end", func(t *testing.T) {
		sources := newTestSources(2, 30, func(int, *testSource) {})
		expected := requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
		sources[1].emptyReplies = map[int]int{0: 5000}
		require.Equal(t, expected, requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"}))
	})
	for _, cycleLength := range []int{2, 3, 200} {
		runOnFakeClock(t, fmt.Sprintf("a cycle of %d is a loop", cycleLength), func(t *testing.T) {
			sources := newTestSources(2, 30, func(int, *testSource) {})
			faulty := sources[1]
			faulty.intercept = func(reply *testReply) error {
				_, emptyCount, err := faulty.decodeCursor(testStream{}, reply.request.Cursor)
				reply.end, reply.cursor = reply.start, faulty.encodeCursor(testStream{}, 0, 1+emptyCount%cycleLength)
				return err
			}
			_, _, err := walkUntilError(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
			requireSourceFailure(t, err, faultyName, api.SourceCursorLoop)
		})
	}
}

func TestSourceWithoutMatchesHoldsUpNoOther(t *testing.T) {
	sources := []*testSource{newTestSource("barren", 400_000, func(int) bool { return false }), newTestSource("rich", 200, matchAll)}
	sources[0].setPushdown(query.PushdownNone)
	sources[0].capabilities.MaxPageSize = 1000
	node := newTestEngine(t, sources)
	first := requirePage(t, node, api.SearchRequest{Query: matchQuery})
	require.Len(t, first.Rows, 50)
	require.Less(t, first.RowsScanned, int64(7000))

	page, rowCount := first, len(first.Rows)
	for page.NextPageToken != "" {
		previous := page
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		require.True(t, page.RowsScanned > previous.RowsScanned || page.StopReason == api.StopEnd)
		require.True(t, len(page.Rows) > 0 || page.StopReason == api.StopScanLimit || page.StopReason == api.StopEnd)
		rowCount += len(page.Rows)
	}
	require.Equal(t, 200, rowCount)
	require.Equal(t, int64(400_200), page.RowsScanned)
}

func TestLargeRowsEndAPageWithSizeLimit(t *testing.T) {
	for _, isFixed := range []bool{false, true} {
		sources := newTestSources(2, 14, func(_ int, created *testSource) { created.capabilities.FixedPageSize = isFixed })
		node := newTestEngine(t, sources)
		expected := requireWalk(t, node, api.SearchRequest{Query: "*"})
		for _, each := range sources {
			for index := range each.rows {
				each.rows[index].padding = 1<<20 - 100
			}
		}
		page := requirePage(t, node, api.SearchRequest{Query: "*"})
		require.Equal(t, api.StopSizeLimit, page.StopReason)
		require.Less(t, len(page.AppendJSON(nil)), merge.MaxPageBytes+2<<20)
		require.Equal(t, expected, requireWalk(t, node, api.SearchRequest{Query: "*"}))

		sources[1].rows[0].padding = 1 << 20
		_, err := search(t, node, api.SearchRequest{Query: "*"})
		requireSourceFailure(t, err, faultyName, api.SourceOverlongPage)
	}
}

func TestUnsortedSourceIsRejected(t *testing.T) {
	sources := newTestSources(2, 30, func(int, *testSource) {})
	sources[1].rows[5].time = baseTime
	_, err := search(t, newTestEngine(t, sources), api.SearchRequest{Query: "*", Order: api.OrderOldest})
	requireSourceFailure(t, err, faultyName, api.SourceInvalidResponse)
}

func TestRowsWithoutATimeMaySortAsTheNewest(t *testing.T) {
	sources := newTestSources(2, 30, func(int, *testSource) {})
	sources[0].capabilities.NullKeys = source.NullKeysLast
	for index := 10; index < 30; index++ {
		sources[0].rows[index].time = time.Time{}
	}
	for _, pageSize := range []int{1, 7, 50} {
		node := newTestEngine(t, sources)
		oldest := requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize})
		require.Len(t, oldest, 60)
		require.Equal(t, 40, slices.Index(oldest, "source-000/110"))
		slices.Reverse(oldest)
		require.Equal(t, oldest, requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: &pageSize}))
	}
}

func TestAnyNumberOfRowsWithoutATimeKeepsTheOrder(t *testing.T) {
	// The first source sorts them as its newest, and the second has no others.
	sources := newTestSources(3, 2500, makeIDsDistinct)
	sources[0].capabilities.NullKeys, sources[1].capabilities.NullKeys = source.NullKeysLast, source.NullKeysFirst
	for index := range 2500 {
		if sources[1].rows[index].time = (time.Time{}); index >= 100 {
			sources[0].rows[index].time = time.Time{}
		}
	}
	node := newTestEngine(t, sources)
	expected := requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1000)})
	require.Len(t, expected, 7500)
	slices.Reverse(expected)
	for _, pageSize := range []int{7, 1000} {
		require.Equal(t, expected, requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: &pageSize}))
	}
}

func TestLargeRowsInEverySourceFitInMemory(t *testing.T) {
	sources := newTestSources(20, 5, func(_ int, created *testSource) {
		for index := range created.rows {
			created.rows[index].padding = 900_000
		}
	})
	page := requirePage(t, newLimitedEngine(t, sources, 128<<20), api.SearchRequest{Query: "*", Order: api.OrderNewest})
	require.Equal(t, api.StopSizeLimit, page.StopReason)
}
