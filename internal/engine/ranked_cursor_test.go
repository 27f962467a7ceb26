package engine

import (
	"context"
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/source"
)

// rankedSource sorts its rows by a rank that it does not send. A cursor holds the rank of the last row, and a reply has two rows.
type rankedSource struct {
	*listSource
	requestCount, changedRequest int
}

func (s *rankedSource) FetchPage(_ context.Context, request source.PageRequest, yield func(*source.Row) error) (next source.Cursor, err error) {
	type rankedRow struct{ rank, id, second int }
	rows := []rankedRow{{10, 1, 1}, {30, 2, 2}, {40, 3, 2}, {50, 4, 2}, {60, 5, 3}}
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
