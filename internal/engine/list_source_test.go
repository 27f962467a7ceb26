package engine

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// listSource serves JSON rows in the order of its slice, whatever that is. It applies a pushed filter as the engine does, and its
// cursors hold offsets or page numbers.
type listSource struct {
	capabilities source.Capabilities
	// shorten maps the limit of a request to the number of rows that are served.
	shorten func(start, limit int) int

	mutex sync.Mutex
	rows  []string
	// beforeRequest, if set, may replace rows.
	beforeRequest func()
}

func newListSource(field query.Field) *listSource {
	return &listSource{capabilities: source.Capabilities{
		Schema: query.Schema{field}, Sortable: field.Name == source.TimeField,
		MaxPageSize: 100, MaxRowBytes: 1 << 20, MaxCursorBytes: 24, MaxTimeCursorBytes: 24, MaxIDBytes: 8,
	}}
}

var pushedTimeField = query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownExact}

func formatTimedRow(id, second int) string {
	return fmt.Sprintf(`{"id":"%d","time":%q}`, id, baseTime.Add(time.Duration(second)*time.Second).Format(time.RFC3339))
}

func newListEngine(t *testing.T, sources ...*listSource) *Engine {
	t.Helper()
	var bound []*Source
	for index, each := range sources {
		bound = append(bound, newEngineSource(string(rune('a'+index)), each, false))
	}
	return newEngineOf(t, bound, 512<<20)
}

func (s *listSource) Capabilities() source.Capabilities { return s.capabilities }

func (s *listSource) Close() error { return nil }

func (s *listSource) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *listSource) FetchPage(_ context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	var rows []string
	s.update(func() {
		if s.beforeRequest != nil {
			s.beforeRequest()
		}
		rows = slices.Clone(s.rows)
	})
	if request.Order == source.OrderNewest {
		slices.Reverse(rows)
	}
	var row source.Row
	if request.Filter.Kind != query.KindTrue {
		matcher := match.Compile(request.Filter)
		rows = slices.DeleteFunc(rows, func(text string) bool {
			_, err := row.Parse([]byte(text))
			return err == nil && !matcher.Match(&row.Record)
		})
	}
	address, _ := strconv.Atoi(request.Cursor.Value)
	start, rowCount := address, request.Limit
	if s.capabilities.CursorType == source.CursorPageNumber {
		start *= s.capabilities.MaxPageSize
	} else if s.shorten != nil {
		rowCount = s.shorten(start, rowCount)
	}
	end := min(start+rowCount, len(rows))
	for _, text := range rows[min(start, end):end] {
		if _, err := row.Parse([]byte(text)); err != nil {
			return source.Cursor{}, err
		}
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	switch {
	case end == len(rows):
		return source.Cursor{}, nil
	case s.capabilities.CursorType == source.CursorPageNumber:
		return source.NewCursor(strconv.Itoa(address + 1)), nil
	}
	return source.NewCursor(strconv.Itoa(end)), nil
}
