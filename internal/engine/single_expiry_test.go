package engine

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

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
