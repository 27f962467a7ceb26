package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestRowsWithoutATimeOfAnUndeclaredSourceAreMergedAtAnEnd(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		// seconds lists the times of source a in the order oldest, with 0 for a row without one. Source b has 1 and 9.
		seconds        []int
		order          api.Order
		expected, late string
	}{
		{[]int{0, 0, 5}, api.OrderOldest, "a/0 a/1 b/1 a/2 b/9", ""},
		{[]int{0, 0, 5}, api.OrderNewest, "b/9 a/2 b/1 a/1 a/0", ""},
		{[]int{5, 0, 0, 0}, api.OrderOldest, "b/1 a/0 b/9 a/1 a/2 a/3", ""},
		{[]int{5, 0, 0, 0}, api.OrderNewest, "a/3 a/2 a/1 b/9 a/0 b/1", ""},
		{[]int{0, 0, 0}, api.OrderOldest, "a/0 a/1 a/2 b/1 b/9", ""},
		{[]int{0, 0, 0}, api.OrderNewest, "b/9 b/1 a/2 a/1 a/0", ""},
		{[]int{4, 0, 5, 6}, api.OrderOldest, "b/1 a/0 b/9 a/1 a/2 a/3", "a/2 a/3"},
		{[]int{0, 5, 0, 0, 0}, api.OrderNewest, "a/4 a/3 a/2 b/9 a/1 b/1 a/0", ""},
	} {
		for _, pageSize := range []int{1, 2, 50} {
			t.Run(fmt.Sprint(testCase.seconds, testCase.order, pageSize), func(t *testing.T) {
				undeclared, other := newListSource(pushedTimeField), newListSource(pushedTimeField)
				undeclared.capabilities.NullKeys, undeclared.capabilities.MaxPageSize = source.NullKeysUndeclared, 2
				for id, second := range testCase.seconds {
					undeclared.rows = append(undeclared.rows, fmt.Sprintf(`{"id":"%d"}`, id))
					if second > 0 {
						undeclared.rows[id] = formatTimedRow(id, second)
					}
				}
				other.rows = []string{formatTimedRow(1, 1), formatTimedRow(9, 9)}
				request := api.SearchRequest{Query: "*", Order: testCase.order, PageSize: &pageSize}
				rows := requireRows(t, newListEngine(t, undeclared, other), request)
				require.Equal(t, testCase.expected, strings.Join(listRowNames(rows), " "))
				late := slices.DeleteFunc(rows, func(row api.Row) bool { return !row.Late })
				require.Equal(t, testCase.late, strings.Join(listRowNames(late), " "))
			})
		}
	}
}
