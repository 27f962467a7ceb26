package engine

import (
	"fmt"
	"slices"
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
