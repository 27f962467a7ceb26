package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// singleExpirySource starts each stream with an empty reply, and refuses one cursor of the order newest.
type singleExpirySource struct {
	*listSource
	remainingCount atomic.Int64
}

func (s *singleExpirySource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	const firstCursor = "first"
	if !request.Cursor.Valid {
		return source.Cursor{Value: firstCursor, Valid: true}, nil
	}
	if request.Order == source.OrderNewest && s.remainingCount.Add(-1) == 0 {
		return source.Cursor{}, source.Errorf(api.SourceCursorExpired, "HTTP status 410")
	}
	if request.Cursor.Value == firstCursor {
		request.Cursor = source.Cursor{}
	}
	return s.listSource.FetchPage(ctx, request, yield)
}

func TestOneExpiredCursorFailsNoRequest(t *testing.T) {
	for requestIndex := range int64(10) {
		expiring := &singleExpirySource{listSource: newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownExact})}
		expiring.capabilities.MaxPageSize = 7
		expiring.remainingCount.Store(requestIndex + 1)
		for id := range 30 {
			expiring.rows = append(expiring.rows, formatTimedRow(200+id, id))
		}
		node := newEngineOf(t, []*Source{newEngineSource("a", expiring, false)}, 512<<20)
		err := node.Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", Order: api.OrderOldest}, func(*Page) error { return nil })
		assert.NoError(t, err, "request %d", requestIndex)
	}
}

// exportWithExpiries exports 3,000 rows in the order newest. All cursors expire when a reply reaches the next of rowIndexes.
func exportWithExpiries(t *testing.T, rowIndexes ...int) error {
	t.Helper()
	expiring := newTestSource("a", 3000, matchAll)
	expiring.intercept = func(reply *testReply) error {
		if len(rowIndexes) > 0 && reply.end >= rowIndexes[0] {
			rowIndexes = rowIndexes[1:]
			expiring.generation++
			return source.Errorf(api.SourceCursorExpired, "status 410")
		}
		return nil
	}
	var names []string
	err := newTestEngine(t, []*testSource{expiring}).Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", Order: api.OrderNewest}, func(page *Page) error {
		names = append(names, listRowNames(page.Rows)...)
		return nil
	})
	if err == nil {
		slices.Reverse(names)
		require.Equal(t, expiring.listRowNames(), names)
	}
	return err
}

func TestExpiredReplaysThatAdvanceAreRepeated(t *testing.T) {
	require.NoError(t, exportWithExpiries(t, 2900, 300, 600, 900))
	require.NoError(t, exportWithExpiries(t, 2900, 300, 600, 500, 900, 1200, 1500, 1100, 1800, 2100))
	requireSourceFailure(t, exportWithExpiries(t, 2900, 600, 600, 600), "a", api.SourceCursorExpired)
}

// coarseRangeSource answers in one second, ignores its inexact ranges and has long cursors. Those of an earlier generation have expired.
type coarseRangeSource struct {
	*listSource
	generation *atomic.Int32
}

func (s coarseRangeSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	time.Sleep(time.Second)
	suffix := fmt.Sprint(strings.Repeat("~aZ", 150), s.generation.Load())
	offset, isCurrent := strings.CutSuffix(request.Cursor.Value, suffix)
	if request.Cursor.Valid && !isCurrent {
		return source.Cursor{}, source.Errorf(api.SourceCursorExpired, "status 410")
	}
	request.Filter, request.Cursor.Value = query.Filter{Kind: query.KindTrue}, offset
	next, err := s.listSource.FetchPage(ctx, request, yield)
	if next.Valid {
		next.Value += suffix
	}
	return next, err
}

// A token cannot hold the cursors of all 12 replays, so one page has to finish some of them beyond its scan limit.
func TestReplaysBeyondTheScanLimitRunConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sourceCount, consumedCount, replyCount = 12, 500, 50
		var generation atomic.Int32
		var sources []*Source
		for index := range sourceCount {
			listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
			listed.capabilities.OrdersTiesByID, listed.capabilities.MaxPageSize = true, consumedCount/replyCount
			for id := range 2 * consumedCount {
				listed.rows = append(listed.rows, formatTimedRow(id, id))
			}
			sources = append(sources, newEngineSource(string(rune('a'+index)), coarseRangeSource{listed, &generation}, false))
		}
		node := newEngineOf(t, sources, 512<<20)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1000)})
		for int(page.RowOffset)+len(page.Rows) < sourceCount*consumedCount {
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		}
		generation.Add(1)
		startTime := time.Now()
		for page.Rows = nil; len(page.Rows) == 0; {
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(50)})
		}
		assert.Equal(t, "a/500", listRowNames(page.Rows)[0])
		assert.LessOrEqual(t, time.Since(startTime), 2*replyCount*time.Second)
		time.Sleep(testTimeout)
	})
}

// Retention deletes the anchor and all unread rows, and arrivals make one reply of the replay lead back.
func TestOneExpiryAfterAnArrivalDuringAReplayFailsNoPage(t *testing.T) {
	const rowCount, consumedCount, arrivalCount = 400, 200, 20
	for arrivalIndex := range 6 {
		for expiryIndex := range 16 {
			changing := newTestSource("a", rowCount+arrivalCount, matchAll)
			changing.hidesOffsets, changing.capabilities.MaxPageSize = true, 50
			changing.rows = changing.rows[:rowCount]
			node := newTestEngine(t, []*testSource{changing})
			first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(consumedCount)})
			requestIndex := 0
			changing.update(func() {
				changing.rows = changing.rows[rowCount-consumedCount+3:]
				changing.beforeRequest = func() {
					if requestIndex == arrivalIndex {
						changing.rows = changing.rows[:len(changing.rows)+arrivalCount]
					}
					if requestIndex == expiryIndex {
						changing.generation++
					}
					requestIndex++
				}
			})
			last, err := node.Search(t.Context(), Caller{}, &api.SearchRequest{PageToken: first.NextPageToken})
			if assert.NoError(t, err, "arrival at request %d, expiry at request %d", arrivalIndex, expiryIndex) {
				assert.Empty(t, last.Rows)
				assert.Empty(t, last.NextPageToken)
			}
		}
	}
}
