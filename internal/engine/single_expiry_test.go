package engine

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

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
