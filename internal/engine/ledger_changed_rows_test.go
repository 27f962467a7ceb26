package engine

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The tests in this file change a row's key, or add a row, where no token can show it.

func formatRowNames(sourceName string, ids ...int) (names []string) {
	for _, id := range ids {
		names = append(names, sourceName+"/"+strconv.Itoa(id))
	}
	return names
}

func TestCatchUpDeliversARowWhoseTimeIsEditedToPrecedeThePosition(t *testing.T) {
	listed := newListSource(pushedTimeField)
	listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
	walk := newLedgerWalk(t, newListEngine(t, listed), api.SearchRequest{Query: "*"})
	walk.readPage(1)
	listed.update(func() { listed.rows = []string{formatTimedRow(3, 0), formatTimedRow(1, 1), formatTimedRow(2, 2)} })
	walk.readToEnd(1)
	walk.requireEachRowOnce(formatRowNames("a", 1, 2, 3))
}

func TestLedgerMarksAConsumedRowWhoseTimeIsEditedToFollowThePosition(t *testing.T) {
	listed := newListSource(pushedTimeField)
	listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
	walk := newLedgerWalk(t, newListEngine(t, listed), api.SearchRequest{Query: "*"})
	walk.readPage(2)
	listed.update(func() { listed.rows = []string{formatTimedRow(2, 2), formatTimedRow(3, 3), formatTimedRow(1, 4)} })
	walk.readToEnd(2)
	result := walk.catchUp()
	assert.Empty(t, result.MissingRowCounts)
	require.Equal(t, formatRowNames("a", 1, 2, 3, 1), listRowNames(walk.rows))
	for index, row := range walk.rows {
		assert.Equal(t, index == 3, row.MayRepeat, index)
	}
}

func TestCatchUpDeliversARowInsertedAheadInAFinishedSource(t *testing.T) {
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownNone} {
		field := pushedTimeField
		field.Pushdown = pushdown
		busy, idle := newListSource(field), newListSource(field)
		var busyIDs []int
		for id := range 60 {
			busy.rows, busyIDs = append(busy.rows, formatTimedRow(id, 10*id)), append(busyIDs, id)
		}
		idle.rows = []string{formatTimedRow(1, 0)}
		walk := newLedgerWalk(t, newListEngine(t, busy, idle), api.SearchRequest{Query: "*", Order: api.OrderOldest})
		walk.readPage(3)
		idle.update(func() { idle.rows = append(idle.rows, formatTimedRow(2, 300)) })
		walk.readToEnd(3)
		result := walk.requireEachRowOnce(formatRowNames("a", busyIDs...), formatRowNames("b", 1, 2))
		assert.EqualValues(t, 1, result.AddedRowCount)
	}
}

// The unread tie 0 moves before the consumed ones. Every reply keeps the declared order, so that looks like an insertion.
func TestCatchUpDeliversATieThatAFalselyDeclaredOrderHides(t *testing.T) {
	tied := newListSource(pushedTimeField)
	tied.capabilities.OrdersTiesByID = true
	ids := slices.Sorted(slices.Values(newRandom(0).Perm(200)))
	tied.setTies(slices.Concat(ids[1:], ids[:1]))
	walk := newLedgerWalk(t, newListEngine(t, tied), api.SearchRequest{Query: "*"})
	walk.readPage(8)
	tied.setTies(ids)
	walk.readToEnd(8)
	walk.requireEachRowOnce(formatRowNames("a", ids...), formatRowNames("a", 9999))
}

func TestCatchUpDeliversATieThatPassesAKeyCursor(t *testing.T) {
	for changedRequest := 1; changedRequest <= 6; changedRequest++ {
		t.Run(fmt.Sprint("request ", changedRequest), func(t *testing.T) {
			ranked := &rankedSource{listSource: newListSource(query.Field{Name: source.TimeField, Type: query.Time}), changedRequest: changedRequest}
			ranked.capabilities.FixedPageSize, ranked.capabilities.MaxPageSize = true, 2
			node := newEngineOf(t, []*Source{newEngineSource("a", ranked, false)}, 512<<20)
			walk := newLedgerWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
			walk.readToEnd(api.DefaultPageSize)
			walk.requireEachRowOnce(formatRowNames("a", 1, 2, 3, 4, 5))
		})
	}
}

// A run of more than 10 replies is compared only at its end.
func TestLedgerDropsATieThatMovesAheadInAVeryLongRun(t *testing.T) {
	const tieCount = 600
	tied, ids := newListSource(pushedTimeField), newRandom(0).Perm(tieCount)
	tied.capabilities.CursorType, tied.capabilities.MaxPageSize = source.CursorOffset, 10
	tied.setTies(ids)
	walk := newLedgerWalk(t, newListEngine(t, tied), api.SearchRequest{Query: "*", Order: api.OrderOldest})
	for len(walk.rows) < tieCount/2 {
		walk.readPage(10)
	}
	ids[3], ids[tieCount-3] = ids[tieCount-3], ids[3]
	tied.setTies(ids)
	walk.readToEnd(10)
	walk.requireEachRowOnce(formatRowNames("a", ids...), formatRowNames("a", 9999))
}

func TestCatchUpDeliversARowThatAShiftBeforeEachReadOfAFixedPageHides(t *testing.T) {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.CursorType, listed.capabilities.FixedPageSize, listed.capabilities.MaxPageSize = source.CursorPageNumber, true, 3
	listed.capabilities.OrdersTiesByID = true
	for id := 1; id <= 9; id++ {
		listed.rows = append(listed.rows, formatTimedRow(id, id))
	}
	requestCount := 0
	listed.beforeRequest = func() { // The requests are for the pages 1, 2, 1, 2, 3, 2 and 3.
		switch requestCount++; requestCount {
		case 5, 7:
			listed.rows = listed.rows[1:]
		case 6:
			listed.rows = slices.Insert(listed.rows, 0, formatTimedRow(99, 1))
		}
	}
	walk := newLedgerWalk(t, newSequentialEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest})
	walk.readToEnd(api.DefaultPageSize)
	require.GreaterOrEqual(t, requestCount, 7)
	walk.requireEachRowOnce(formatRowNames("a", 2, 3, 4, 5, 6, 7, 8, 9))
}

func TestRestartEndsAWalkUnderArrivalsAfterRetentionOfItsAnchor(t *testing.T) {
	const rowCount, consumedCount = 400, 200
	changing := newTestSource("a", 10*rowCount, matchAll)
	changing.hidesOffsets, changing.capabilities.MaxPageSize = true, 50
	changing.rows = changing.rows[:rowCount]
	walk := newLedgerWalk(t, newTestEngine(t, []*testSource{changing}), api.SearchRequest{Query: "*", Order: api.OrderNewest})
	walk.readPage(consumedCount)
	changing.update(func() {
		changing.rows = changing.rows[rowCount-consumedCount+3:]
		changing.beforeRequest = func() { changing.rows = changing.rows[:len(changing.rows)+1] }
	})
	walk.readToEnd(consumedCount)
	changing.update(func() { changing.beforeRequest = nil })
	walk.requireEachRowOnce(changing.listRowNames())
}

func TestCatchUpDeliversAnUnreadableTieThatPassesAnotherOne(t *testing.T) {
	model := newUnreadableTimeSource(5, func(id int) bool { return id == 2 || id == 4 })
	ties := model.rows[1:4]
	model.capabilities.OrdersTiesByID, ties[1].second, ties[2].second = false, 2, 2
	node := redeclare(t, newModelFederation(t, []*modelSource{model}).node, 0, source.NullKeysUndeclared, false)
	walk := newLedgerWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
	walk.readPage(3)
	model.update(func() { ties[0], ties[1], ties[2] = ties[2], ties[0], ties[1]; ties[0].rank = 0 })
	walk.readToEnd(3)
	walk.requireEachRowOnce(formatRowNames("000", 1, 2, 3, 4, 5))
}
