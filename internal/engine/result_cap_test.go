package engine

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// cappedSource ends each result of a listSource after maxRowCount rows, with no sign.
type cappedSource struct {
	*listSource
	maxRowCount int
}

func (s cappedSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	offset, _ := strconv.Atoi(request.Cursor.Value)
	if request.Limit = min(request.Limit, s.maxRowCount-offset); request.Limit <= 0 {
		return source.Cursor{}, nil
	}
	next, err := s.listSource.FetchPage(ctx, request, yield)
	if offset+request.Limit == s.maxRowCount {
		next = source.Cursor{}
	}
	return next, err
}

func newTimedListSource(cursorType source.CursorType, rowCount, tieCount int) *listSource {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.capabilities.CursorType, listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = cursorType, 20, true
	for id := range rowCount {
		listed.rows = append(listed.rows, formatTimedRow(100+id, id/tieCount))
	}
	return listed
}

// With 15 ties, the cap lies inside the last run.
func TestResultCapOfAnUndeclaredSourceIsRefused(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, tieCount := range []int{1, 15} {
			for _, order := range allOrders {
				runOnFakeClock(t, fmt.Sprint(cursorType, ",", tieCount, ",", order), func(t *testing.T) {
					capped := cappedSource{newTimedListSource(cursorType, 60, tieCount), 50}
					node := newEngineOf(t, []*Source{newEngineSource("a", capped, false)}, 512<<20)
					request := api.SearchRequest{Query: "*", Order: order, PageSize: new(7)}
					_, _, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), request)
					requireSourceFailure(t, err, "a", api.SourceInvalidResponse)
					require.ErrorContains(t, err, "null_keys")
					requireUnmarkedRowsOnce(t, requireRows(t, redeclare(t, node, 0, source.NullKeysNone, false), request), 60)
				})
			}
		}
	}
}

func TestRowThatArrivesAfterTheEndIsNoResultCap(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for arrivalIndex := range 12 {
			runOnFakeClock(t, fmt.Sprint(cursorType, ",", arrivalIndex), func(t *testing.T) {
				listed, requestCount := newTimedListSource(cursorType, 60, 1), 0
				listed.beforeRequest = func() {
					if requestCount++; requestCount == arrivalIndex {
						listed.rows = append(listed.rows, formatTimedRow(200, 99))
					}
				}
				node := redeclare(t, newListEngine(t, listed), 0, source.NullKeysUndeclared, false)
				rows := requireRows(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(25)})
				requireUnmarkedRowsOnce(t, rows[:60], 60)
			})
		}
	}
}

func TestDeclaredTrailingSegmentOfUnreadableTimesSpansReplies(t *testing.T) {
	for _, order := range allOrders {
		runOnFakeClock(t, string(order), func(t *testing.T) {
			model := newUnreadableTimeSource(130, func(id int) bool { return id >= 95 })
			model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown, model.capabilities.MaxPageSize = true, query.PushdownInexact, 7
			node := redeclare(t, newModelFederation(t, []*modelSource{model}).node, 0, source.NullKeysLast, false)
			requireUnmarkedRowsOnce(t, requireRows(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(13)}), 130)
		})
	}
}
