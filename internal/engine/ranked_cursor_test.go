package engine

import (
	"context"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// rankedSource sorts its rows by a rank that it does not send. A cursor holds the rank of the last row, and a reply has two rows.
type rankedSource struct {
	*listSource
	requestCount, changedRequest int
	// laterRowCount is added to the five rows, and may be negative.
	laterRowCount int
}

func (s *rankedSource) FetchPage(_ context.Context, request source.PageRequest, yield func(*source.Row) error) (next source.Cursor, err error) {
	type rankedRow struct{ rank, id, second int }
	rows := []rankedRow{{10, 1, 1}, {30, 2, 2}, {40, 3, 2}, {50, 4, 2}, {60, 5, 3}}
	for index := range s.laterRowCount {
		rows = append(rows, rankedRow{70 + index, 6 + index, 4 + index})
	}
	rows = rows[:5+s.laterRowCount]
	s.update(func() {
		if s.requestCount++; s.requestCount >= s.changedRequest { // Row 3 passes the first cursor, and row 2 stays before it.
			rows[1].rank, rows[2].rank = 20, 25
		}
	})
	lastRank, _ := strconv.Atoi(request.Cursor.Value)
	rows = slices.DeleteFunc(rows, func(row rankedRow) bool { return row.rank <= lastRank })
	if len(rows) > 2 {
		rows, next = rows[:2], source.NewCursor(strconv.Itoa(rows[1].rank))
	}
	var parsed source.Row
	for _, row := range rows {
		if _, err := parsed.Parse([]byte(formatTimedRow(row.id, row.second))); err != nil {
			return source.Cursor{}, err
		}
		if err := yield(&parsed); err != nil {
			return source.Cursor{}, err
		}
	}
	return next, nil
}

func TestTieThatPassesAKeyCursorIsDelivered(t *testing.T) {
	t.Parallel()
	for _, laterRowCount := range []int{-1, 0, 3} {
		for _, pageSize := range []int{1, 2, 3, 50} {
			for changedRequest := 1; changedRequest <= 12; changedRequest++ {
				ranked := &rankedSource{listSource: newListSource(query.Field{Name: source.TimeField, Type: query.Time})}
				ranked.changedRequest, ranked.laterRowCount = changedRequest, laterRowCount
				ranked.capabilities.FixedPageSize, ranked.capabilities.MaxPageSize = true, 2
				node := newEngineOf(t, []*Source{newEngineSource("a", ranked, false)}, 512<<20)
				rows := requireRows(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize})
				expected := formatRowNames("a", 1, 2, 3, 4, 5, 6, 7, 8)[:5+laterRowCount]
				require.Equal(t, expected, listRowNames(rows), "page size %d, request %d", pageSize, changedRequest)
			}
		}
	}
}
