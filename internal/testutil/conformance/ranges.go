package conformance

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

func newTimeFilter(operator query.Operator, bound time.Time) query.Filter {
	return query.Filter{Kind: query.KindPredicate, Predicate: &query.Predicate{
		Field: source.TimeField, Type: query.Time, Operator: operator, Value: bound.Format(time.RFC3339Nano), Time: bound, IsLenient: true,
	}}
}

// listTimeBounds returns the limits of RFC 3339, and some times of the rows with their neighbors.
func (s *suite) listTimeBounds() []time.Time {
	first, last := time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, time.December, 31, 23, 59, 59, 999_999_999, time.UTC)
	var times []time.Time
	for _, row := range s.rows {
		if instant, hasTime, _ := row.GetTime(); hasTime {
			times = append(times, instant)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	times = slices.CompactFunc(times, time.Time.Equal)
	stride := len(times)/16 + 1
	if s.IsSlow {
		stride = len(times)/2 + 1
	}
	bounds := []time.Time{first, last}
	for index := 0; index < len(times); index += stride {
		bounds = append(bounds, times[index].Add(-time.Nanosecond), times[index], times[index].Add(time.Nanosecond))
	}
	return slices.DeleteFunc(bounds, func(bound time.Time) bool { return bound.Before(first) || bound.After(last) })
}

// testTimeRanges sends what the engine sends to resume from a key: a bound with nanoseconds, and no cursor. The reply must
// hold every row within the bound, in the order of the whole stream, and no other row where the pushdown is exact.
func (s *suite) testTimeRanges(t *testing.T) {
	if field, _ := s.capabilities.Schema.Find(source.TimeField); field.Pushdown == query.PushdownNone {
		t.Skip("the source does not push time down")
	}
	connector := s.OpenConnector(t)
	for order, operators := range map[source.Order][]query.Operator{
		source.OrderOldest: {query.OpGreaterOrEqual, query.OpLess},
		source.OrderNewest: {query.OpLessOrEqual, query.OpGreater},
	} {
		rows := ReadRows(t, connector, source.PageRequest{Order: order})
		checkFilter := func(filter query.Filter) {
			if pushed, residual := SplitFilter(connector, filter); pushed.Kind != query.KindTrue {
				returned := ReadRows(t, connector, source.PageRequest{Filter: pushed, Order: order})
				assert.Equal(t, ListIDs(selectRows(rows, filter)), ListIDs(selectRows(returned, residual)), "%s in order %s", filter, order)
			}
		}
		for index, bound := range s.listTimeBounds() {
			filter := newTimeFilter(operators[0], bound)
			checkFilter(filter)
			checkFilter(newTimeFilter(operators[1], bound))
			if index == 0 {
				checkFilter(query.Filter{Kind: query.KindNot, Children: []query.Filter{newTimeFilter(query.OpGreaterOrEqual, bound)}})
			}
			if pushed, _ := SplitFilter(connector, filter); bound.Year() >= 2000 && bound.Year() < 2100 {
				assert.NotEqual(t, query.KindTrue, pushed.Kind, "%s is pushed", filter)
			}
		}
	}
	if s.capabilities.OrdersTiesByID {
		checkTies(t, ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest}))
	}
}

// checkTies expects one order for all rows of equal time: that of record.CompareIDs, or that of bytes.
func checkTies(t *testing.T, oldest []Row) {
	isSortedBy := func(compareIDs func(left, right string) int) bool {
		return slices.IsSortedFunc(oldest, func(a, b Row) int {
			aTime, _, _ := a.GetTime()
			if bTime, _, _ := b.GetTime(); !aTime.Equal(bTime) {
				return 0 // testTimeOrders covers the order of times.
			}
			return compareIDs(string(a.ID), string(b.ID))
		})
	}
	assert.True(t, isSortedBy(record.CompareIDs) || isSortedBy(strings.Compare), "ties follow ids")
}

// testRecords fetches rows by their id, through source.RecordReader and through the field id.
func (s *suite) testRecords(t *testing.T) {
	connector := s.OpenConnector(t)
	reader, isReader := source.As[source.RecordReader](connector)
	fetchRecord := func(id string) (rows []string, err error) {
		if !isReader {
			return nil, errors.ErrUnsupported
		}
		err = reader.FetchRecord(t.Context(), id, func(row *source.Row) error {
			rows = append(rows, string(row.JSON))
			return nil
		})
		return rows, err
	}
	if isReader {
		_, err := reader.OpenContent(t.Context(), "987654321")
		assert.Equal(t, !errors.Is(err, errors.ErrUnsupported), s.capabilities.HasContent, "Capabilities.HasContent")
	}
	idField, _ := s.capabilities.Schema.Find(query.IDField)
	for _, index := range []int{0, len(s.rows) / 2, len(s.rows) - 1} {
		id := string(s.rows[index].ID)
		if idField.Traits&query.TraitRowID != 0 {
			assert.Equal(t, []string{id}, SearchIDs(t, connector, "id:"+quoteTerm(id)+" OR id:absent"))
		}
		if rows, err := fetchRecord(id); !errors.Is(err, errors.ErrUnsupported) {
			require.NoError(t, err)
			assert.Equal(t, listJSON(s.rows[index:index+1]), rows)
		}
	}
	for _, id := range []string{"absent", "987654321", "99999999999999999999", "a\x00'\"é田"} {
		if rows, err := fetchRecord(id); !errors.Is(err, errors.ErrUnsupported) && !slices.Contains(ListIDs(s.rows), id) {
			assert.Empty(t, rows, "id %q", id)
			assert.ErrorIs(t, err, source.ErrRecordNotFound, "id %q", id)
		}
	}
}
