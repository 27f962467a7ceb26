package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The tests in this file give the declarations that a configuration can have to the inputs on which inference failed.

// A native entry whose time is exact has this declaration by default.
func TestImpliedDeclarationDeliversOrRefusesEachMisplacedRow(t *testing.T) {
	for _, timelessIDs := range [][]int{{0, 40}, {0, 1, 2, 58, 59}, {2, 40}, {2, 40, 59}, {40}, {59}} {
		for _, maxPageSize := range []int{7, 100} {
			for _, order := range allOrders {
				runOnFakeClock(t, fmt.Sprint(timelessIDs, ",", maxPageSize, ",", order), func(t *testing.T) {
					listed := newOmittingSource(query.PushdownExact, timelessIDs...)
					listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = maxPageSize, true
					node, request := newListEngine(t, listed), api.SearchRequest{Query: "*", Order: order, PageSize: new(5)}
					rows, refused, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysImplied, false), request)
					if err != nil {
						require.ErrorContains(t, err, "read_mode: sequential")
						rows = append(rows, requireRows(t, redeclare(t, node, 0, source.NullKeysImplied, true), refused)...)
					}
					var delivered deliveries
					for _, row := range rows {
						delivered.addRow(row)
					}
					delivered.requireAll(t, newRandom(0).Perm(60))
				})
			}
		}
	}
}

func TestUndeclaredSourceThatTruncatesAtAnOffsetIsNotCalledComplete(t *testing.T) {
	runOnFakeClock(t, "empty reply", func(t *testing.T) {
		truncated := offsetTruncatedSource{newUndeclaredTailSource(source.CursorOffset, 3, 2)}
		node := newEngineOf(t, []*Source{newEngineSource("a", truncated, false)}, 512<<20)
		request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}
		rows, _, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), request)
		requireSourceFailure(t, err, "a", api.SourceInvalidResponse)
		require.ErrorContains(t, err, "result cap")
		requireUnmarkedRowsOnce(t, rows, len(rows))
	})
}

func TestDeclaredRowWithoutATimeThatReplacesAllOthersComesOnce(t *testing.T) {
	for _, nullKeys := range []source.NullKeys{source.NullKeysLast, source.NullKeysUndeclared} {
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
		listed.capabilities.MaySortNullsLast = true
		for id := range 9 {
			listed.rows = append(listed.rows, formatTimedRow(id, id))
		}
		node := redeclare(t, newListEngine(t, listed), 0, nullKeys, false)
		request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)}
		request = new(deliveries).readPages(t, node, request, 2)
		listed.update(func() { listed.rows = []string{`{"id":"10"}`} })
		require.Equal(t, []string{"a/10"}, requireWalk(t, node, request), nullKeys)
	}
}
