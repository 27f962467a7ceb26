package engine

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// leadingBackConnector replaces the next cursor from by the cursor to.
type leadingBackConnector struct {
	source.Connector
	from, to source.Cursor
}

func (c leadingBackConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	next, err := c.Connector.FetchPage(ctx, request, yield)
	if next == c.from {
		return c.to, err
	}
	return next, err
}

// twoUseCursorConnector issues unique cursors that expire after their second use.
type twoUseCursorConnector struct {
	source.Connector
	mutex        sync.Mutex
	requestCount int
	useCounts    map[string]int
}

func (c *twoUseCursorConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount++
	if c.useCounts[request.Cursor.Value]++; request.Cursor.Valid && c.useCounts[request.Cursor.Value] > 2 {
		return source.Cursor{}, source.Errorf(api.SourceCursorExpired, "third use")
	}
	request.Cursor.Value, _, _ = strings.Cut(request.Cursor.Value, "_")
	next, err := c.Connector.FetchPage(ctx, request, yield)
	if next.Valid {
		next.Value = fmt.Sprintf("%s_%d", next.Value, c.requestCount)
	}
	return next, err
}

func checkWalkWithTwoUseCursors(t *testing.T, pageSize int) {
	const rowCount, maxPageCount = 45, 200
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.CursorType, listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = source.CursorOpaque, 5, true
	for id := range rowCount {
		listed.rows = append(listed.rows, formatTimedRow(id, id/3))
	}
	expiring := &twoUseCursorConnector{Connector: listed, useCounts: map[string]int{}}
	node := newEngineOf(t, []*Source{newEngineSource("a", expiring, false)}, 512<<20)
	request := api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: &pageSize}
	for range maxPageCount {
		page, err := search(t, node, request)
		if err != nil {
			requireSourceFailure(t, err, "a", api.SourceCursorExpired)
			return
		}
		if request = (api.SearchRequest{PageToken: page.NextPageToken}); request.PageToken == "" {
			return
		}
	}
	t.Fatalf("the walk has not ended after %d pages", maxPageCount)
}

func TestWalkWithCursorsOfTwoUsesEndsOrIsRefused(t *testing.T) {
	for _, pageSize := range []int{7, 2, 3, 4, 6, 8, 9, 12} {
		checkWalkWithTwoUseCursors(t, pageSize)
	}
}
