package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A scan often stops at the end of a reply, where the row after the anchor is unknown. The insertions then look like a move of the
// consumed rows after them.
func TestInsertionsKeepThePositionOfAnOrderlessScan(t *testing.T) {
	for seed := range uint64(50) {
		random := newRandom(seed)
		drawRow := func() string {
			return fmt.Sprintf(`{"id":"%d","text":%q}`, random.Int64N(1e12), []string{"otter", "heron"}[min(random.IntN(10), 1)])
		}
		var sources []*listSource
		for range 2 {
			added := newListSource(query.Field{Name: "text", Type: query.Text})
			added.capabilities.Sortable, added.capabilities.MaxPageSize, added.capabilities.CursorType = false, 40, source.CursorOpaque
			for range 600 {
				added.rows = append(added.rows, drawRow())
			}
			sources = append(sources, added)
		}
		node := newListEngine(t, sources...)
		page := requirePage(t, node, api.SearchRequest{Query: "otter", PageSize: new(5 + random.IntN(60))})
		expected, _, err := readUntilRefusal(t, node, api.SearchRequest{Query: "otter", PageSize: new(api.MaxPageSize)})
		require.NoError(t, err)
		for range 12 {
			sources[0].update(func() { sources[0].rows = slices.Insert(sources[0].rows, random.IntN(len(sources[0].rows)), drawRow()) })
		}
		rows, _, err := readUntilRefusal(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(api.MaxPageSize)})
		require.NoError(t, err, "seed %d", seed)
		require.Subset(t, listRowNames(slices.Concat(page.Rows, rows)), listRowNames(expected), "seed %d", seed)
		for _, name := range selectRows(rows, func(row api.Row) bool { return !row.MayRepeat }) {
			require.NotContains(t, listRowNames(page.Rows), name, "seed %d", seed)
		}
	}
}
