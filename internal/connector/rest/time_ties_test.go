package rest

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

// timePagedSource is a sortedAPI with an engine that pages it by time.
type timePagedSource struct {
	sortedAPI
	server *mockAPI
	node   *engine.Engine
	entry  sortedEntry
}

// forEachTimePaging runs test over a copy of mock, for each style that pages by time, each route and each of tieDeclarations.
func forEachTimePaging(t *testing.T, mock sortedAPI, entry sortedEntry, tieDeclarations []bool, test func(*testing.T, *timePagedSource)) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, entry.style = range []string{"keyset", "time", "linked time"} {
			for _, entry.ordersTiesByID = range tieDeclarations {
				t.Run(fmt.Sprint(entry.style, ",", entry.ordersTiesByID), func(t *testing.T) {
					paged := &timePagedSource{sortedAPI: mock, entry: entry}
					paged.rows, paged.entry.settings = slices.Clone(mock.rows), "null_keys: none"
					paged.server = startAPI(t, paged.serve)
					paged.node = openEngine(openConnector(t, paged.server.url, paged.entry.format()))
					test(t, paged)
				})
			}
		}
	})
}

var bothTieDeclarations = []bool{false, true}

func TestMovedTiesOfALongRunLoseNoRow(t *testing.T) {
	forEachTimePaging(t, sortedAPI{}, sortedEntry{filter: ", time_margin: 1s"}, []bool{false}, func(t *testing.T, paged *timePagedSource) {
		// Each move has the index of its first row, its number of rows, their new rank, and the number of rows that are read before it.
		for _, move := range [][4]int{{25, 10, 1, 30}, {70, 1, -1, 30}, {29, 3, 1, 30}, {40, 30, -1, 30}, {125, 10, 1, 130}, {188, 5, 1, 190}} {
			paged.server.applyChange(func() { paged.rows = listSortedRows(0, 200, 100) })
			reader := newPageReader(api.OrderOldest, move[3])
			reader.readRows(t, paged.node, move[3])
			paged.server.applyChange(func() {
				for index := range move[1] {
					paged.rows[move[0]+index].rank = move[2]
				}
			})
			reader.requireAllRows(t, paged.node, paged.listIDs())
			assert.True(t, reader.isUnverified, move)
		}
	})
}

func TestOnlyALongRunInNoDeclaredOrderIsUnverified(t *testing.T) {
	forEachTimePaging(t, sortedAPI{}, sortedEntry{}, bothTieDeclarations, func(t *testing.T, paged *timePagedSource) {
		for _, tieCount := range []int{1, 12, 70} {
			paged.server.applyChange(func() { paged.rows = listSortedRows(0, 140, tieCount) })
			for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
				reader := newPageReader(order, 9)
				reader.requireAllRows(t, paged.node, paged.listIDs())
				assert.Empty(t, reader.markedIDs)
				if !paged.entry.ordersTiesByID || paged.entry.style != "linked time" { // Replies to opaque cursors may share no row.
					assert.Equal(t, tieCount == 70 && !paged.entry.ordersTiesByID, reader.isUnverified, "%d ties, %s", tieCount, order)
				}
			}
		}
	})
}

func TestTiesInsertedAheadOfThePositionAreDelivered(t *testing.T) {
	forEachTimePaging(t, sortedAPI{rows: listSortedRows(0, 40, 8)}, sortedEntry{}, bothTieDeclarations, func(t *testing.T, paged *timePagedSource) {
		reader := newPageReader(api.OrderOldest, 3)
		reader.readRows(t, paged.node, 3)
		paged.server.applyChange(func() {
			for index := range 10 {
				paged.rows = append(paged.rows, sortedRow{id: 1000 + index})
			}
		})
		reader.requireAllRows(t, paged.node, paged.listIDs())
		assert.Len(t, slices.Concat(reader.ids, reader.markedIDs), len(paged.rows))
		assert.Equal(t, paged.entry.ordersTiesByID, len(reader.markedIDs) == 0)
	})
}

func TestRepeatedDeletionsInALongRunKeepTheBookmark(t *testing.T) {
	forEachTimePaging(t, sortedAPI{rows: listSortedRows(0, 200, 200)}, sortedEntry{}, bothTieDeclarations, func(t *testing.T, paged *timePagedSource) {
		reader := newPageReader(api.OrderOldest, 10)
		for range 6 {
			reader.readRows(t, paged.node, 20)
			require.NoError(t, reader.err)
			lastID, _ := strconv.Atoi(reader.lastPage.Rows[len(reader.lastPage.Rows)-1].ID)
			index := slices.IndexFunc(paged.rows, func(row sortedRow) bool { return row.id == lastID })
			paged.server.applyChange(func() { paged.rows = slices.Delete(paged.rows, index, index+2) })
		}
		reader.requireAllRows(t, paged.node, paged.listIDs())
		assert.Equal(t, paged.entry.ordersTiesByID, len(reader.markedIDs) == 0)
	})
}

func TestStartTimePassesAWideMargin(t *testing.T) {
	entry := sortedEntry{filter: ", time_margin: 1h"}
	forEachTimePaging(t, sortedAPI{rows: listSortedRows(0, 2000, 1)}, entry, bothTieDeclarations, func(t *testing.T, paged *timePagedSource) {
		for order, expectedIDs := range map[api.Order][]string{api.OrderOldest: paged.listIDs()[1970:], api.OrderNewest: paged.listIDs()[:30]} {
			reader := newPageReader(order, 50)
			second := map[api.Order]int64{api.OrderOldest: 1970, api.OrderNewest: 29}[order]
			reader.request.StartTime = time.Unix(sortedAPIStartTime+second, 0).UTC().Format(time.RFC3339)
			paged.server.applyChange(func() { paged.server.requests = nil })
			reader.requireAllRows(t, paged.node, expectedIDs)
			assert.Len(t, reader.ids, len(expectedIDs))
			paged.server.applyChange(func() { assert.Less(t, len(paged.server.requests), 300, "the margin holds 100 replies") })
		}
	})
}

func TestTimePagingPassesAResultCapBesideLongRunsAndAMargin(t *testing.T) {
	entry := sortedEntry{filter: ", time_margin: 1s", response: ", max_results: 100"}
	forEachTimePaging(t, sortedAPI{resultCap: 100}, entry, bothTieDeclarations, func(t *testing.T, paged *timePagedSource) {
		for _, tieCount := range []int{1, 8, 30} {
			paged.server.applyChange(func() { paged.rows = listSortedRows(0, 210, tieCount) })
			for _, order := range engineOrders {
				for _, pageSize := range []int{10, 200} {
					newPageReader(order, pageSize).requireAllRows(t, paged.node, paged.listIDs())
				}
			}
		}
	})
}

func TestFalseOrderOfTiesGivesNoPreviousPage(t *testing.T) {
	rows := listSortedRows(0, 60, 15)
	for index := range rows {
		rows[index].rank = index * 7 % 15
	}
	forEachTimePaging(t, sortedAPI{rows: rows}, sortedEntry{}, []bool{true}, func(t *testing.T, paged *timePagedSource) {
		reader := newPageReader(api.OrderOldest, 11)
		reader.readRows(t, paged.node, 22)
		require.NoError(t, reader.err)
		assert.Equal(t, "unordered_ties", string(reader.lastPage.NoPreviousReason))
	})
}

func TestLongRunCursorsOfFormat6KeepTheirRows(t *testing.T) {
	t.Parallel()
	mock := &sortedAPI{rows: listSortedRows(0, 70, 70)}
	opened := openConnector(t, startAPI(t, mock.serve).url, sortedEntry{style: "time", settings: "null_keys: none"}.format())
	for _, isRestarted := range []bool{false, true} {
		var writer bitstream.Writer
		writer.WriteBits(sortedAPIStartTime+secondsBias, secondsWidth)
		writer.WriteBits(0, nanosecondsWidth)
		writer.WriteBits(uint64(uint32(xxh3.HashString("deleted"))), idHashWidth)
		writer.WriteBits(27, offsetWidth)
		width := 31
		if isRestarted {
			width = 22
			writer.WriteBits(0b0010, 4)
		} else {
			writer.WriteBits(0, 2)
		}
		writer.WriteBits(xxh3.HashString("31")>>(64-width), width)
		writer.WriteBits(xxh3.HashString("32")>>(64-width), width)
		rows, err := walkRows(t, opened, source.PageRequest{Cursor: source.NewCursor(string(writer.Finish())), UsesContract: true})
		require.NoError(t, err)
		assert.Equal(t, mock.listIDs()[30:], listIDs(rows))
		assert.Equal(t, isRestarted, rows[0].mayRepeat)
	}
}
