package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A start time and a turn leave a source at a key without any tie. Earlier releases did so without null_keys too.
func TestStartAtAKeyKeepsTheRowsWithoutATimeThatEndAnUndeclaredSource(t *testing.T) {
	for _, test := range []struct {
		timedCount, untimedCount int
		nullKeys                 source.NullKeys
	}{
		{0, 5, source.NullKeysFirst}, {6, 5, source.NullKeysFirst}, {6, 5, source.NullKeysLast},
		{0, 1200, source.NullKeysFirst}, {6, 1200, source.NullKeysFirst}, {6, 1200, source.NullKeysLast},
	} {
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
		listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = 3+test.untimedCount/10, true
		var untimed []string
		for id := range test.untimedCount {
			untimed = append(untimed, fmt.Sprintf(`{"id":"%d"}`, 100+id))
		}
		for id := range test.timedCount {
			listed.rows = append(listed.rows, formatTimedRow(id, 10+id))
		}
		if test.nullKeys == source.NullKeysFirst {
			listed.rows = slices.Concat(untimed, listed.rows)
		} else {
			listed.rows = slices.Concat(listed.rows, untimed)
		}
		other := newListSource(pushedTimeField)
		other.capabilities.OrdersTiesByID = true
		for id := range 5 {
			other.rows = append(other.rows, formatTimedRow(id, 7*id))
		}
		declared := redeclare(t, newListEngine(t, listed, other), 0, test.nullKeys, false)
		undeclared := redeclare(t, declared, 0, source.NullKeysUndeclared, false)

		for _, order := range []api.Order{api.OrderNewest, api.OrderOldest} {
			for _, offset := range []time.Duration{5 * time.Second, 12 * time.Second, 25 * time.Second} {
				startTime := baseTime.Add(offset).Format(time.RFC3339)
				page := requirePage(t, declared, api.SearchRequest{Query: "*", Order: order, StartTime: startTime, PageSize: new(1)})
				request := api.SearchRequest{PageToken: page.PageToken, PageSize: new(api.MaxPageSize)}
				expected, _, err := readUntilRefusal(t, declared, request)
				require.NoError(t, err)
				actual, _, err := readUntilRefusal(t, undeclared, request)
				require.NoError(t, err)
				assert.True(t, slices.Equal(listRowNames(expected), listRowNames(actual)),
					"%+v, %s from %s: %d rows, expected %d", test, order, startTime, len(actual), len(expected))
			}
		}
	}
}

// The rows without a time that lead an undeclared source tie with its first time, and so come again with those ties.
func TestLeadingRowsWithoutATimeThatComeAgainDelayNoOtherRow(t *testing.T) {
	const untimedCount, tieCount = 3, 4
	for seed := range 200 {
		random := newRandom(uint64(seed))
		listed, other := newListSource(query.Field{Name: source.TimeField, Type: query.Time}), newListSource(pushedTimeField)
		listed.declare(source.NullKeysUndeclared)
		listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = []int{2, 3, 100}[seed%3], random.IntN(2) == 0
		listed.capabilities.CursorType = undeclaredTailCursorTypes[seed%2]
		for id := range untimedCount {
			listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, 100+2*id))
		}
		for id := range 3 * tieCount {
			listed.rows, other.rows = append(listed.rows, formatTimedRow(2*id+2, id/tieCount*tieCount)), append(other.rows, formatTimedRow(id, id))
		}
		node := newListEngine(t, listed, other)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1 + random.IntN(untimedCount+tieCount+2))})
		listed.update(func() {
			switch index := random.IntN(untimedCount + tieCount); {
			case random.IntN(2) == 0:
				listed.rows = slices.Delete(listed.rows, index, index+1+random.IntN(3))
			case index < untimedCount:
				listed.rows = slices.Insert(listed.rows, index, fmt.Sprintf(`{"id":"%d"}`, 99+2*index))
			default:
				listed.rows = slices.Insert(listed.rows, index, formatTimedRow(2*(index-untimedCount)+1, 0))
			}
		})
		rows, _, err := readUntilRefusal(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(1 + random.IntN(8))})
		require.NoError(t, err)
		hasLaterTime := func(row api.Row) bool {
			return !strings.Contains(string(row.Fields), baseTime.Format(time.RFC3339)) && len(row.Fields) > len("{}")
		}
		assert.Empty(t, selectRows(rows, func(row api.Row) bool { return row.Late && hasLaterTime(row) }), "seed %d", seed)
	}
}
