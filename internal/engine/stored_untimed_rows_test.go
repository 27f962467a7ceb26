package engine

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// d9fd47e2 inferred where these sources have their rows without a time, which is not where their entries now imply.
func TestStoredTokenKeepsWhatItInferredAboutRowsWithoutATime(t *testing.T) {
	var samples []struct {
		Pushdown, Token, Rows string
		UntimedIDs            []int             `json:"untimed_ids"`
		CursorType            source.CursorType `json:"cursor_type"`
	}
	data, err := os.ReadFile("testdata/untimed_rows_v4.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &samples))
	for index, sample := range samples {
		pushdown, err := query.ParsePushdown(sample.Pushdown)
		require.NoError(t, err)
		listed, other := newOmittingSource(pushdown, sample.UntimedIDs...), newListSource(pushedTimeField)
		listed.capabilities.MaxPageSize, listed.capabilities.CursorType = 100, sample.CursorType
		listed.capabilities.FixedPageSize = sample.CursorType == source.CursorPageNumber
		listed.capabilities.OrdersTiesByID, other.capabilities.OrdersTiesByID = true, true
		for row := range 20 {
			other.rows = append(other.rows, formatTimedRow(100+row, 3*row))
		}
		nullKeys := source.NullKeysUndeclared
		if pushdown == query.PushdownExact {
			nullKeys = source.NullKeysImplied
		}
		sources := []*Source{newEngineSource("a", listed, false), newEngineSource("b", other, false)}
		for _, readsSequentially := range []bool{false, true} {
			node := redeclare(t, newEngineOf(t, sources, 512<<20), 0, nullKeys, readsSequentially)
			var actual []string
			for text := sample.Token; text != ""; {
				page := requirePage(t, node, api.SearchRequest{PageToken: text})
				for _, row := range page.Rows {
					assert.False(t, row.MayRepeat, "sample %d, sequential %t", index, readsSequentially)
					actual = append(actual, row.Source+"/"+row.ID)
				}
				text = page.NextPageToken
			}
			assert.Equal(t, sample.Rows, strings.Join(actual, " "), "sample %d, sequential %t", index, readsSequentially)
		}
	}
}
