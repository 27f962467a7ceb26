package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A reply keeps only 64 KiB of the matches before the index at which it expects the position.
func TestDeletionBeforeLargeRowsKeepsThePosition(t *testing.T) {
	runRandomCases(t, 20, func(t *testing.T, random *rand.Rand) {
		list := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: pick(random, query.PushdownNone, query.PushdownInexact, query.PushdownExact)})
		runLength, padding := pick(random, 1, 5, 60), strings.Repeat("x", pick(random, 6<<10, 70<<10))
		for id := range 60 {
			list.rows = append(list.rows, `{"padding":"`+padding+`",`+formatTimedRow(id, id/runLength)[1:])
		}
		capabilities := &list.capabilities
		capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber)
		capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber || random.IntN(3) == 0
		capabilities.MaxPageSize, capabilities.OrdersTiesByID = pick(random, 3, 10, 100), true
		node := newListEngine(t, list)
		consumedCount := 1 + random.IntN(45)
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &consumedCount})

		end := pick(random, consumedCount, 1+random.IntN(consumedCount))
		list.update(func() { list.rows = slices.Delete(list.rows, max(end-pick(random, 1, 3, 20), 0), end) })
		var expected []string
		for id := consumedCount; id < 60; id++ {
			expected = append(expected, fmt.Sprint("a/", id))
		}
		require.Equal(t, expected, requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(50)}))
	}, 7720136)
}
