package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// checkInsertionAhead inserts a row at second 300 into a source whose only row is at idleSecond, after a page that ends at second 10.
func checkInsertionAhead(t *testing.T, idleSecond int) {
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownNone} {
		field := pushedTimeField
		field.Pushdown = pushdown
		busy, idle := newListSource(field), newListSource(field)
		for id := range 60 {
			busy.rows = append(busy.rows, formatTimedRow(id, 10*id))
		}
		idle.rows = []string{formatTimedRow(1, idleSecond)}
		node := newListEngine(t, busy, idle)
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(3)})
		idle.update(func() {
			idle.rows = append(idle.rows, formatTimedRow(2, 300))
			if idleSecond > 300 {
				slices.Reverse(idle.rows)
			}
		})
		require.Contains(t, requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken}), "b/2")
	}
}

func TestRowInsertedAheadInASourceWithoutDeliveriesAppears(t *testing.T) { checkInsertionAhead(t, 500) }

func TestRowInsertedAfterAFirstPageWithoutTimesAppears(t *testing.T) {
	busy, idle := newListSource(pushedTimeField), newListSource(pushedTimeField)
	idle.rows = []string{formatTimedRow(1, 500)}
	busy.rows = []string{`{"id":"1"}`, formatTimedRow(2, 10), formatTimedRow(3, 30), formatTimedRow(4, 600)}
	node := newListEngine(t, idle, busy)
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)})
	idle.update(func() { idle.rows = slices.Insert(idle.rows, 0, formatTimedRow(2, 5)) })
	require.Contains(t, requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken}), "a/2")
}
