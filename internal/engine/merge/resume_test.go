package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// editingReader changes each batch of a testReader.
type editingReader struct {
	*testReader
	edit func(*iterator.Batch)
}

func (r editingReader) ReadBatch(index int) (*iterator.Batch, error) {
	batch, err := r.testReader.ReadBatch(index)
	if batch != nil {
		r.edit(batch)
	}
	return batch, err
}

// readFilteredPage returns the next page of one filtered source in the order oldest, from the state that configure sets.
func readFilteredPage(t *testing.T, rows []testRow, pageSize int, configure func(*Plan, *State), edit func(*iterator.Batch)) Page {
	t.Helper()
	walkPlan := &Plan{Order: api.OrderOldest, Sources: []*Source{{Window: 100, IsFiltered: true}}}
	state := NewState(walkPlan)
	configure(walkPlan, state)
	reader := editingReader{newTestReader([][]testRow{rows}, state, batching{batchSize: 2}), edit}
	page, err := NewWalk(walkPlan, state, reader, Options{}).NextPage(pageSize)
	require.NoError(t, err)
	return page
}

func TestMatchAmongRescannedRowsEndsTheRescan(t *testing.T) {
	rows := []testRow{{key: iterator.NewKey(1)}, {key: iterator.NewKey(2), id: "new"}, {key: iterator.NewKey(3)}, {key: iterator.NewKey(4), id: "next"}}
	page := readFilteredPage(t, rows, 1, func(_ *Plan, state *State) {
		state.Sources[0].RowCount, state.Sources[0].RescanCount = 3, 3
	}, func(*iterator.Batch) {})
	require.Equal(t, "new", page.Rows[0].ID)
	require.Zero(t, page.Next.Sources[0].RescanCount)
}

func TestUnreadRowsThatAFrontierMayRescanAreNotCounted(t *testing.T) {
	rows := []testRow{{key: iterator.NewKey(5)}, {key: iterator.NewKey(6), id: "match"}}
	page := readFilteredPage(t, rows, 1, func(walkPlan *Plan, state *State) {
		state.Sources[0].StartAtFrontier(iterator.NewKey(5), walkPlan.Sources[0])
	}, func(batch *iterator.Batch) { batch.UnreadRows = []iterator.UnreadRow{{Reason: 1}} })
	require.Zero(t, page.UnreadCounts)
	require.Equal(t, []int{0}, page.InexactUnreadIndexes)
}

func TestWithheldRowThatHasArrivedBehindRepeatsThePage(t *testing.T) {
	rows := []testRow{{key: iterator.NewKey(1), id: "arrived"}, {key: iterator.NewKey(9), id: "next"}}
	page := readFilteredPage(t, rows, 1, func(_ *Plan, state *State) {
		state.Watermark.Key, state.Sources[0].Bound = iterator.NewKey(5), iterator.NewKey(9)
	}, func(batch *iterator.Batch) { batch.Matches[0].IsWithheld = true })
	require.Equal(t, "next", page.Rows[0].ID)
	require.True(t, page.HasWithheldRows)
}
