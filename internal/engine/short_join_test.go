package engine

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

const shortJoinRowCount = 12

func newShortReplySource(cursorType source.CursorType, shorten func(start, limit int) int) *listSource {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.CursorType, listed.capabilities.OrdersTiesByID, listed.shorten = cursorType, true, shorten
	for id := range shortJoinRowCount {
		listed.rows = append(listed.rows, formatTimedRow(id, id))
	}
	return listed
}

func shortenToOneRow(_, _ int) int { return 1 }

// requireRowsAcrossShifts deletes and restores the first row in turn, before the requests with requestNumbers. It requires all
// other rows.
func requireRowsAcrossShifts(t *testing.T, listed *listSource, pageSize int, requestNumbers []int) {
	t.Helper()
	allRows, requestCount := listed.rows, 0
	listed.beforeRequest = func() {
		requestCount++
		if index := slices.Index(requestNumbers, requestCount); index >= 0 {
			listed.rows = allRows[1-index%2:]
		}
	}
	var names []string
	node := newSequentialEngine(t, listed)
	for request := (api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize}); request.Query+request.PageToken != ""; {
		page := requirePage(t, node, request)
		names = append(names, listRowNames(page.Rows)...)
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	for id := 1; id < shortJoinRowCount; id++ {
		require.True(t, slices.Contains(names, fmt.Sprint("a/", id)), "row %d is lost: page size %d, shifts before the requests %v", id, pageSize, requestNumbers)
	}
}

func TestOppositeShiftsBetweenShortRepliesHideNoRow(t *testing.T) {
	for name, current := range map[string]struct {
		cursorType source.CursorType
		shorten    func(start, limit int) int
	}{
		"offsets with one row":                {source.CursorOffset, shortenToOneRow},
		"offsets with up to three rows":       {source.CursorOffset, func(start, limit int) int { return min(limit, 1+start%3) }},
		"opaque cursors with half the limit":  {source.CursorOpaque, func(_, limit int) int { return (limit + 1) / 2 }},
		"opaque cursors with up to four rows": {source.CursorOpaque, func(_, limit int) int { return min((limit+1)/2, 4) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(300) {
				random := newRandom(seed)
				requestNumbers := []int{1 + random.IntN(30)}
				for index := range 2 + random.IntN(6) {
					requestNumbers = append(requestNumbers, requestNumbers[index]+pick(random, 1, 1, 1, 2))
				}
				requireRowsAcrossShifts(t, newShortReplySource(current.cursorType, current.shorten), pick(random, 1, 2, 5), requestNumbers)
			}
		})
	}
}

func requireRowsAcrossConsecutiveShifts(t *testing.T, shiftCount int) {
	t.Helper()
	for firstRequest := 1; firstRequest <= 20; firstRequest++ {
		var requestNumbers []int
		for index := range shiftCount {
			requestNumbers = append(requestNumbers, firstRequest+index)
		}
		requireRowsAcrossShifts(t, newShortReplySource(source.CursorOffset, shortenToOneRow), 50, requestNumbers)
	}
}

func TestNineConsecutiveShiftsHideNoRow(t *testing.T) { requireRowsAcrossConsecutiveShifts(t, 9) }

func TestShiftThatRecursForEachReadOfOneRowHidesNoRow(t *testing.T) {
	knownbug.Run(t, "is lost", func(t *testing.T) { requireRowsAcrossConsecutiveShifts(t, 11) })
}

// An insertion marks the ties up to the anchor 30. That is absent while 40 and 50 come, and its return makes all ties come again.
func TestTiesAfterARestoredAnchorKeepTheirMarks(t *testing.T) {
	tied, delivered := newListSource(pushedTimeField), deliveries{}
	tied.capabilities.OrdersTiesByID = true
	node, request := newListEngine(t, tied), api.SearchRequest{Query: "*"}
	for _, step := range []struct {
		ids      []int
		pageSize int
	}{
		{[]int{10, 20, 30, 40, 50, 60}, 3},
		{[]int{5, 10, 20, 30, 40, 50, 60}, 1},
		{[]int{5, 10, 20, 40, 50, 60}, 4},
		{[]int{5, 10, 20, 30, 40, 50, 60}, 50},
	} {
		tied.setTies(step.ids)
		request.PageSize = &step.pageSize
		request = delivered.readPages(t, node, request, 1)
	}
	delivered.requireAll(t, []int{10, 20, 40, 50, 60})
}

// During one request, a deletion moves the tie 8 to the end of the earlier page, and its tie 7 starts the later page all the same.
func TestTieThatCrossesAJoinAndReturnsIsDelivered(t *testing.T) {
	for changedRequest := 1; changedRequest <= 8; changedRequest++ {
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
		listed.capabilities.CursorType, listed.capabilities.FixedPageSize, listed.capabilities.MaxPageSize = source.CursorPageNumber, true, 3
		requestCount := 0
		listed.beforeRequest = func() {
			ids := []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
			if requestCount++; requestCount == changedRequest {
				ids = []int{2, 3, 4, 5, 6, 8, 7, 9}
			}
			listed.rows = nil
			for _, id := range ids {
				listed.rows = append(listed.rows, formatTimedRow(id, id-id/8))
			}
		}
		rows := requireRows(t, newSequentialEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest})
		require.Subset(t, listRowNames(rows), []string{"a/2", "a/3", "a/4", "a/5", "a/6", "a/7", "a/8", "a/9"}, "request %d", changedRequest)
	}
}

// refusingConnector fails requests with a cursor after the second read of a later reply, which is the first with the limit 1. It
// serves the concurrent request for the cursor at the end of the page, whose limit is below the page size.
type refusingConnector struct {
	source.Connector
	code                   api.SourceCode
	isRefusing, hasRefused atomic.Bool
}

func (c *refusingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if request.Cursor.Valid && request.Limit > api.DefaultPageSize && c.isRefusing.Load() {
		c.hasRefused.Store(true)
		failure := source.Errorf(c.code, "injected")
		failure.RetryAfter = time.Hour
		return source.Cursor{}, failure
	}
	if request.Cursor.Valid && request.Limit == 1 {
		time.Sleep(time.Millisecond) // The other second read of the join is in flight too, and is no further read.
		c.isRefusing.Store(true)
	}
	return c.Connector.FetchPage(ctx, request, yield)
}

func TestRefusalOfTheFurtherReadsOfAJoinFailsNoPage(t *testing.T) {
	const blockRowCount = shortJoinRowCount - 1
	for code, cursorType := range map[api.SourceCode]source.CursorType{api.SourceRateLimited: source.CursorOffset, api.SourceCursorExpired: source.CursorOpaque} {
		runOnFakeClock(t, string(code), func(t *testing.T) {
			listed := newShortReplySource(cursorType, func(start, limit int) int { return min(limit, blockRowCount-start%blockRowCount) })
			listed.capabilities.MaxPageSize = 1000
			refusing := &refusingConnector{Connector: listed, code: code}
			node := newEngineOf(t, []*Source{newEngineSource("a", refusing, false)}, 512<<20)
			page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
			require.Len(t, page.Rows, shortJoinRowCount)
			require.Equal(t, []string{"a"}, page.UnverifiedSources)
			require.True(t, refusing.hasRefused.Load())
		})
	}
}

// During one request, a deletion moves row 8 to the earlier page, and an edit moves row 7 after it, where it starts the later page all the same.
func TestRowThatAnEditedRowPassesAtAJoinIsDelivered(t *testing.T) {
	for changedRequest := 1; changedRequest <= 8; changedRequest++ {
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
		listed.capabilities.CursorType, listed.capabilities.FixedPageSize, listed.capabilities.MaxPageSize = source.CursorPageNumber, true, 3
		listed.capabilities.OrdersTiesByID = true
		requestCount := 0
		listed.beforeRequest = func() {
			listed.rows = nil
			for id := 1; id <= 9; id++ {
				listed.rows = append(listed.rows, formatTimedRow(id, 2*id))
			}
			if requestCount++; requestCount == changedRequest {
				listed.rows = slices.Concat(listed.rows[1:6], []string{listed.rows[7], formatTimedRow(7, 17), listed.rows[8]})
			}
		}
		rows := requireRows(t, newSequentialEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest})
		require.Subset(t, listRowNames(rows), []string{"a/2", "a/3", "a/4", "a/5", "a/6", "a/8", "a/9"}, "request %d", changedRequest)
	}
}
