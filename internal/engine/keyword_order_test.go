package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

func TestArraysInTheOrderingKeywordAreNoLoop(t *testing.T) {
	for name, values := range map[string][]string{
		"strings and arrays":    {`null`, `[]`, `null`, `"Ann"`, `["Bob"]`, `"Bob"`, `[ "Bob" ]`, `"ann"`, `["bob"]`, `"eve"`},
		"arrays":                {`[]`, `["a"]`, `["a","y"]`, `["a","z"]`, `["a b"]`, `["z"]`, `["\u00e9"]`},
		"strings with brackets": {`"Z"`, `"[10]"`, `"[1]"`, `"[draft] b"`, `"[final] a"`, `"a"`},
	} {
		for _, pageSize := range []int{1, 4, 100} {
			t.Run(fmt.Sprintf("%s, pages of %d", name, pageSize), func(t *testing.T) {
				listed := newListSource(query.Field{Name: "tag", Type: query.Keyword})
				listed.capabilities.OrderedBy.Field, listed.capabilities.MaxIDBytes = "tag", 40
				var expected []string
				for id := range 3 * len(values) {
					listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d","tag":%s}`, id, values[id/3]))
					expected = append(expected, listRowNames([]api.Row{{Source: "a", ID: fmt.Sprint(id)}})...)
				}
				require.Equal(t, expected, requireWalk(t, newListEngine(t, listed), api.SearchRequest{Query: "*", PageSize: &pageSize}))
			})
		}
	}
}
