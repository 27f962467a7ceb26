package engine

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

var undeclaredTailCursorTypes = []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber}

// newUndeclaredTailSource returns a source of 60 rows with inexact ranges. The last tailCount have no time, and end both orders.
func newUndeclaredTailSource(cursorType source.CursorType, maxPageSize, tailCount int) fixedNullsSource {
	listed := newOmittingSource(query.PushdownInexact, []int{59, 58, 57, 56, 55, 54, 53, 52, 51}[:tailCount]...)
	capabilities := &listed.capabilities
	capabilities.CursorType, capabilities.FixedPageSize, capabilities.MaxPageSize = cursorType, cursorType == source.CursorPageNumber, maxPageSize
	newest := &listSource{capabilities: *capabilities, rows: slices.Concat(listed.rows[60-tailCount:], listed.rows[:60-tailCount])}
	return fixedNullsSource{listSource: listed, newest: newest}
}

func newUndeclaredTailEngine(t *testing.T, fixed fixedNullsSource) *Engine {
	t.Helper()
	return newEngineOf(t, []*Source{newEngineSource("a", fixed, false)}, 512<<20)
}

func TestNativeSourceWithNullsLastInBothOrdersLosesNoRow(t *testing.T) {
	for _, cursorType := range undeclaredTailCursorTypes {
		for _, maxPageSize := range []int{7, 100} {
			node := newUndeclaredTailEngine(t, newUndeclaredTailSource(cursorType, maxPageSize, 2))
			for _, order := range allOrders {
				var walks [][]string
				for _, pageSize := range []int{1, 5, 100} {
					walks = append(walks, requireWalk(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize}))
					require.Equal(t, walks[0], walks[len(walks)-1], "rows in %s at page size %d", order, pageSize)
				}
				require.ElementsMatch(t, []string{"a/58", "a/59"}, walks[0][58:], "last rows in %s", order)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(walks[0]))), 60, "distinct rows in %s", order)
			}
		}
	}
}

func TestUndeclaredTailRefusesAStartTime(t *testing.T) {
	for _, cursorType := range undeclaredTailCursorTypes {
		node := newUndeclaredTailEngine(t, newUndeclaredTailSource(cursorType, 7, 2))
		for _, second := range []int{56, 70} {
			requireForwardWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(second), PageSize: new(1)}, 60)
		}
	}
}

func TestUndeclaredTailAfterTenRepliesIsDelivered(t *testing.T) {
	checkTail := func(t *testing.T, cursorType source.CursorType) {
		for _, order := range allOrders {
			var delivered deliveries
			node := newUndeclaredTailEngine(t, newUndeclaredTailSource(cursorType, 3, 2))
			delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(5)}, maxTestPages)
			delivered.requireAll(t, newRandom(0).Perm(60))
		}
	}
	checkTail(t, source.CursorOffset)
	checkTail(t, source.CursorPageNumber)
}

// Every page that is reached by Previous, Next or its bookmark must hold the rows of a forward walk at its offset.
func TestRandomTurnsKeepAnUndeclaredTail(t *testing.T) {
	runRandomCases(t, 20, func(t *testing.T, random *rand.Rand) {
		var sources []*Source
		for index := range 1 + random.IntN(2) {
			cursorType := pick(random, undeclaredTailCursorTypes...)
			fixed := newUndeclaredTailSource(cursorType, pick(random, 6, 7, 100), pick(random, 0, 1, 2, 9))
			sources = append(sources, newEngineSource(fmt.Sprint("s", index), fixed, false))
		}
		node := newEngineOf(t, sources, 512<<20)
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderOldest, api.OrderNewest), PageSize: new(pick(random, 2, 7, 25))}
		expected := requireWalk(t, node, request)
		require.Len(t, expected, 60*len(sources))
		page := requirePage(t, node, request)
		for pageCount := 0; page.NextPageToken != ""; pageCount++ {
			require.Less(t, pageCount, maxTestPages, "walk did not end")
			if request = (api.SearchRequest{PageToken: page.NextPageToken}); page.PreviousPageToken != "" && random.IntN(4) == 0 {
				request.PageToken = page.PreviousPageToken
			}
			if page = requirePage(t, node, request); random.IntN(2) == 0 {
				page = requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
			}
			if len(page.Rows) > 0 {
				require.Equal(t, expected[page.RowOffset:][:len(page.Rows)], listRowNames(page.Rows), "rows at offset %d", page.RowOffset)
			}
		}
		require.Len(t, expected, int(page.RowOffset)+len(page.Rows), "rows up to the last page")
	})
}

// offsetLimitedSource answers with failure if the cursor holds an offset above maxOffset, as long as remainingFailureCount is positive.
type offsetLimitedSource struct {
	source.Connector
	maxOffset             int
	failure               *source.Error
	remainingFailureCount atomic.Int64
}

func (s *offsetLimitedSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if offset, err := strconv.Atoi(request.Cursor.Value); err == nil && offset > s.maxOffset && s.remainingFailureCount.Add(-1) >= 0 {
		return source.Cursor{}, s.failure
	}
	return s.Connector.FetchPage(ctx, request, yield)
}

// newOffsetLimitedEngine returns a node with a newUndeclaredTailSource that fails the first failureCount requests beyond offset 30.
func newOffsetLimitedEngine(t *testing.T, tailCount int, failure *source.Error, failureCount int64) *Engine {
	t.Helper()
	limited := &offsetLimitedSource{Connector: newUndeclaredTailSource(source.CursorOffset, 3, tailCount), maxOffset: 30, failure: failure}
	limited.remainingFailureCount.Store(failureCount)
	return newEngineOf(t, []*Source{newEngineSource("a", limited, false)}, 512<<20)
}

func TestSourceThatRejectsHighOffsetsIsReadToItsEnd(t *testing.T) {
	failures := map[string]*source.Error{"clamped offset": source.Errorf(api.SourceCursorLoop, "next_cursor did not advance")}
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusGone, http.StatusInternalServerError} {
		failures[fmt.Sprint("status ", status)] = network.ClassifyStatus(status, nil)
	}
	for name, failure := range failures {
		runOnFakeClock(t, name, func(t *testing.T) {
			node := redeclare(t, newOffsetLimitedEngine(t, 0, failure, math.MaxInt64), 0, source.NullKeysNone, false)
			undeclared := redeclare(t, node, 0, source.NullKeysUndeclared, false)
			for _, order := range allOrders {
				partial, _, err := readUntilRefusal(t, undeclared, api.SearchRequest{Query: "*", Order: order, PageSize: new(5)})
				require.ErrorContains(t, err, `source "a"`)
				requireUnmarkedRowsOnce(t, partial, len(partial))

				page := requirePage(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(5)})
				rows := slices.Clone(page.Rows)
				for page.NextPageToken != "" {
					page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
					rows = append(rows, page.Rows...)
				}
				require.Len(t, rows, 60, "rows in %s", order)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(listRowNames(rows)))), 60, "distinct rows in %s", order)
				require.Empty(t, selectRows(rows, isMarked), "rows with may_repeat in %s", order)
			}
			request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(58)}
			require.Equal(t, []string{"a/58", "a/59"}, requireWalk(t, node, request))
		})
	}
}

// requireContinuationWithRanges requires that a walk of the undeclared source of node is refused with the name of the setting, and that its
// bookmark gives the other rows of 60 once that is set.
func requireContinuationWithRanges(t *testing.T, node *Engine) {
	t.Helper()
	for _, order := range allOrders {
		for _, pageSize := range []int{1, 5, 7, 100} {
			request := api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize}
			rows, refused, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), request)
			require.ErrorContains(t, err, "null_keys", "order %s, page size %d", order, pageSize)
			rows = append(rows, requireRows(t, redeclare(t, node, 0, source.NullKeysNone, false), refused)...)
			var delivered deliveries
			for _, row := range rows {
				delivered.addRow(row)
			}
			delivered.requireAll(t, newRandom(0).Perm(60))
		}
	}
}

func TestBookmarkAtAResultCapContinuesOnceNullKeysIsSet(t *testing.T) {
	failures := map[string]*source.Error{"clamped offset": source.Errorf(api.SourceCursorLoop, "next_cursor did not advance")}
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusGone, http.StatusInternalServerError} {
		failures[fmt.Sprint("status ", status)] = network.ClassifyStatus(status, nil)
	}
	for name, failure := range failures {
		runOnFakeClock(t, name, func(t *testing.T) {
			requireContinuationWithRanges(t, newOffsetLimitedEngine(t, 0, failure, math.MaxInt64))
		})
	}
	runOnFakeClock(t, "empty reply", func(t *testing.T) {
		truncated := offsetTruncatedSource{newUndeclaredTailSource(source.CursorOffset, 3, 0)}
		requireContinuationWithRanges(t, newEngineOf(t, []*Source{newEngineSource("a", truncated, false)}, 512<<20))
	})
}

func TestUndeclaredTailBeyondAnOffsetLimitIsReported(t *testing.T) {
	node := newOffsetLimitedEngine(t, 2, network.ClassifyStatus(http.StatusBadRequest, nil), math.MaxInt64)
	for _, pageSize := range []int{1, 2, 5, 29} {
		rows, _, err := readUntilRefusal(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize})
		require.ErrorContains(t, err, `source "a"`, "page size %d", pageSize)
		requireUnmarkedRowsOnce(t, rows, len(rows))
	}
}

func TestSingleFailureOfAHighOffsetHidesNoUndeclaredTail(t *testing.T) {
	node := newOffsetLimitedEngine(t, 2, network.ClassifyStatus(http.StatusBadRequest, nil), 1)
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(57)}
	rows, refused, _ := readUntilRefusal(t, node, removeStartTime(t, node, request))
	if refused.Query+refused.PageToken != "" {
		rows = append(rows, requireRows(t, node, refused)...)
	}
	requireUnmarkedRowsOnce(t, rows, 60)
}

// offsetTruncatedSource answers each request beyond offset 30 with an empty last reply.
type offsetTruncatedSource struct{ source.Connector }

func (s offsetTruncatedSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if offset, err := strconv.Atoi(request.Cursor.Value); err == nil && offset > 30 {
		return source.Cursor{}, nil
	}
	return s.Connector.FetchPage(ctx, request, yield)
}
