package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newCappedEngineWithNulls returns an engine over nullCount rows without a time, and then 90 rows in runs of tieCount.
func newCappedEngineWithNulls(t *testing.T, cursorType source.CursorType, nullCount, tieCount, maxRowCount int) *Engine {
	listed := newTimedListSource(cursorType, 90, tieCount)
	var nullRows []string
	for id := range nullCount {
		nullRows = append(nullRows, fmt.Sprintf(`{"id":"%d"}`, id+1))
	}
	listed.rows = append(nullRows, listed.rows...)
	return newEngineOf(t, []*Source{newEngineSource("a", cappedSource{listed, maxRowCount}, false)}, 512<<20)
}

func TestTokenPassesAResultCapOnceNullKeysIsAdded(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, nullCount := range []int{0, 25, 32, 45} {
			for _, pageSize := range []int{7, 18, 35} {
				runOnFakeClock(t, fmt.Sprint(cursorType, ",", nullCount, ",", pageSize), func(t *testing.T) {
					node := newCappedEngineWithNulls(t, cursorType, nullCount, 15, 50)
					request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize}
					rows, request, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), request)
					require.ErrorContains(t, err, "null_keys")
					later, _, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysFirst, false), request)
					if nullCount == 45 && err != nil { // The cap lies in the first run, so no range can start at the position.
						require.ErrorContains(t, err, "restart this source")
						return
					}
					require.NoError(t, err)
					requireUnmarkedRowsOnce(t, append(rows, later...), 90+nullCount)
				})
			}
		}
	}
}

func TestTrailingRowsWithoutATimeBeyondAResultCapAreRefused(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, maxRowCount := range []int{50, 90, 105, 120} {
			runOnFakeClock(t, fmt.Sprint(cursorType, ",", maxRowCount), func(t *testing.T) {
				node := redeclare(t, newCappedEngineWithNulls(t, cursorType, 30, 3, maxRowCount), 0, source.NullKeysFirst, false)
				rows, _, err := readUntilRefusal(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(25)})
				if maxRowCount < 120 {
					requireSourceFailure(t, err, "a", api.SourceInvalidResponse)
					require.ErrorContains(t, err, "result cap")
					return
				}
				require.NoError(t, err)
				requireUnmarkedRowsOnce(t, rows, 120)
			})
		}
	}
}
