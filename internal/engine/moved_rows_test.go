package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestEditThatMovesRecentRowsAheadFailsNoExport(t *testing.T) {
	knownbug.Run(t, "an edited row comes again without may_repeat", func(t *testing.T) {
		exportWhileRecentRowsMoveAhead(t, func(t *testing.T, names, _ []string, delivered []api.Row) {
			require.Equal(t, names, listRowNames(slices.DeleteFunc(delivered, isMarked)), "an edited row comes again without may_repeat")
		})
	})
}

func TestEditThatMovesRecentRowsAheadRepeatsOnlyThoseRows(t *testing.T) {
	exportWhileRecentRowsMoveAhead(t, func(t *testing.T, names, editedNames []string, delivered []api.Row) {
		require.Equal(t, names, listRowNames(delivered[:len(names)]))
		require.Subset(t, editedNames, listRowNames(delivered[len(names):]), "only an edited row may come again")
	})
}

func exportWhileRecentRowsMoveAhead(t *testing.T, check func(t *testing.T, names, editedNames []string, delivered []api.Row)) {
	for _, rowCount := range []int{300, 3000} {
		for _, editCount := range []int{1, 3} {
			for _, scramblesIDs := range []bool{false, true} {
				runOnFakeClock(t, fmt.Sprint(rowCount, editCount, scramblesIDs), func(t *testing.T) {
					sources := newOrderlessSources(1, rowCount, source.CursorOpaque)
					edited, editIndex := sources[0], rowCount-280
					edited.capabilities.MaxPageSize, edited.scramblesIDs = 100, scramblesIDs
					names, isEdited := edited.listRowNames(), false
					edited.intercept = func(reply *testReply) error {
						if !isEdited && reply.start >= rowCount-150 {
							isEdited = true
							edited.beforeRequest = func() {
								for range editCount {
									moved := testRow{key: edited.rows[rowCount-1].key + 1, id: edited.rows[editIndex].key, editCount: 1}
									edited.rows = slices.Concat(edited.rows[:editIndex], edited.rows[editIndex+1:], []testRow{moved})
								}
								edited.beforeRequest = nil
							}
						}
						return nil
					}
					var delivered []api.Row
					require.NoError(t, newTestEngine(t, sources).Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*"}, func(page *Page) error {
						delivered = append(delivered, page.Rows...)
						return nil
					}))
					require.NotEqual(t, names, edited.listRowNames(), "no row was edited")
					check(t, names, names[editIndex:editIndex+editCount], delivered)
				})
			}
		}
	}
}

func TestNeighborsOfADeletedAnchorThatMoveToTheHeadRepeatNoUnmarkedRow(t *testing.T) {
	const consumedCount = 78
	for _, predecessorCount := range []int{1, 3, 8} {
		for _, scramblesIDs := range []bool{false, true} {
			runOnFakeClock(t, fmt.Sprint(predecessorCount, scramblesIDs), func(t *testing.T) {
				sources := newOrderlessSources(1, 90, source.CursorOffset)
				edited, node := sources[0], newTestEngine(t, sources)
				edited.scramblesIDs = scramblesIDs
				first := requirePage(t, node, api.SearchRequest{Query: "*", PageSize: new(consumedCount)})
				edited.update(func() {
					rows, start := edited.rows, consumedCount-1-predecessorCount
					edited.rows = slices.Concat(rows[start:consumedCount-1], rows[consumedCount:consumedCount+1], rows[:start], rows[consumedCount+1:])
				})
				rows, _, err := readUntilError(t, node, api.SearchRequest{PageToken: first.NextPageToken}, edited.name)
				requireSourceFailure(t, err, edited.name, api.SourceChanged)
				require.Empty(t, rows)
			})
		}
	}
}
