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

func TestUnorderedSourceThatShufflesEachReplyRepeatsNoRow(t *testing.T) {
	t.Parallel()
	const tieCount = 3
	for seed := range uint64(150) {
		random, listed := newRandom(seed), newListSource(query.Field{Name: "tag", Type: query.Keyword})
		listed.capabilities.MaxPageSize = []int{20, 50, 100}[seed%3]
		listed.capabilities.CursorType = []source.CursorType{source.CursorOpaque, source.CursorOffset}[seed%2]
		for _, id := range newRandom(1).Perm(300) {
			listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id))
		}
		listed.beforeRequest = func() {
			for ties := range slices.Chunk(listed.rows, tieCount) {
				random.Shuffle(tieCount, func(left, right int) { ties[left], ties[right] = ties[right], ties[left] })
			}
		}
		rows, _, _ := readUntilError(t, newListEngine(t, listed), api.SearchRequest{Query: "*"}, "a")
		require.Empty(t, selectRows(rows, isMarked), "seed %d", seed)
	}
}

func TestChangeOfTheOnlyConsumedRowRefusesNoUnorderedSource(t *testing.T) {
	t.Parallel()
	ids := newRandom(0).Perm(300)
	for name, changedIDs := range map[string][]int{
		"deleted":                     ids[1:],
		"deleted with its successors": ids[50:],
		"moved to the end":            append(slices.Clone(ids[1:]), ids[0]),
		"moved, successors deleted":   slices.Concat(ids[5:100], ids[:1], ids[100:]),
	} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			t.Run(fmt.Sprintf("%s, cursor type %d", name, cursorType), func(t *testing.T) {
				listed := newListSource(query.Field{Name: "tag", Type: query.Keyword})
				listed.capabilities.CursorType = cursorType
				listed.setTies(ids)
				node := newListEngine(t, listed)
				var delivered deliveries
				request := delivered.readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(1)}, 1)
				listed.setTies(changedIDs)
				request.PageSize = new(50)
				delivered.readPages(t, node, request, maxTestPages)
				delivered.requireAll(t, changedIDs)
				require.Subset(t, []string{fmt.Sprint(ids[0])}, delivered.markedIDs)
			})
		}
	}
}
