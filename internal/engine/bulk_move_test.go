package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// checkBulkMove consumes consumedCount rows of changed, moves its first movedCount rows to its end, and increments its generation by expiryCount.
func checkBulkMove(t *testing.T, changed *testSource, consumedCount, movedCount int, expiryCount byte) {
	node := newTestEngine(t, []*testSource{changed})
	request, names := skipFirstPage(t, node, "*", consumedCount), changed.listRowNames()
	changed.moveRows(0, movedCount, len(names)-1)
	changed.update(func() { changed.generation += expiryCount })
	requireEachRowOnceOrRestart(t, node, request, changed, names[consumedCount:], names[:consumedCount]...)
}

func TestMoveOfAllConsumedRowsWithTheSuccessorHidesNoRow(t *testing.T) {
	for _, counts := range []struct{ rows, consumed, moved int }{{92, 9, 9}, {92, 9, 10}, {92, 9, 45}, {20, 1, 2}, {900, 150, 170}} {
		for _, cursorKind := range []string{"keys", "hidden offsets", "offsets", "fixed pages"} {
			for _, scramblesIDs := range []bool{true, false} {
				for expiryCount := range byte(2) {
					runOnFakeClock(t, fmt.Sprintf("%+v, %s, scrambled %t, %d expiries", counts, cursorKind, scramblesIDs, expiryCount), func(t *testing.T) {
						changed := newOrderlessSources(1, counts.rows, map[string]source.CursorType{"offsets": source.CursorOffset}[cursorKind])[0]
						changed.hidesOffsets, changed.capabilities.FixedPageSize = cursorKind != "keys", cursorKind == "fixed pages"
						if changed.scramblesIDs = scramblesIDs; counts.rows > 100 {
							changed.capabilities.MaxPageSize = 100
						}
						checkBulkMove(t, changed, counts.consumed, counts.moved, expiryCount)
					})
				}
			}
		}
	}
}

func TestArrivalsThatAreFewOrKeepAnOrderMarkNoRow(t *testing.T) {
	const consumedCount, rowCount = 20, 40
	for name, current := range map[string]struct {
		arrivalCount int
		scramblesIDs bool
		timeStep     time.Duration
	}{
		"no order":      {rowCount, true, 0},
		"rising ids":    {500, false, 0},
		"rising times":  {500, true, time.Second},
		"falling times": {500, true, -time.Second},
	} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			runOnFakeClock(t, fmt.Sprintf("%s, cursor type %d", name, cursorType), func(t *testing.T) {
				sources := newDeepOrderlessSource(current.arrivalCount + rowCount)
				changed := sources[0]
				changed.scramblesIDs, changed.capabilities.CursorType = current.scramblesIDs, cursorType
				for index := range changed.rows {
					changed.rows[index].time = baseTime.Add(time.Duration(index) * current.timeStep)
				}
				allRows := changed.rows
				changed.rows = allRows[current.arrivalCount:]
				node := newTestEngine(t, sources)
				request, names := skipFirstPage(t, node, "*", consumedCount), changed.listRowNames()
				changed.update(func() { changed.rows = allRows })
				rows := requireRows(t, node, request)
				require.Equal(t, names[consumedCount:], listRowNames(rows))
				require.Empty(t, selectRows(rows, isMarked))
			})
		}
	}
}

// After each page, 60 of the 100 rows are new, which a bulk edit of the other 40 explains with fewer changes.
func TestRestartsAfterApparentBulkMovesEnd(t *testing.T) {
	const arrivalCount, rowCount, maxPageCount = 60, 100, 30
	sources := newDeepOrderlessSource(rowCount + arrivalCount*maxPageCount)
	changed := sources[0]
	allRows := slices.Clone(changed.rows)
	node, request := newTestEngine(t, sources), api.SearchRequest{Query: "*", PageSize: new(10)}
	for start := len(allRows) - rowCount; request.Query+request.PageToken != ""; start -= arrivalCount {
		require.Positive(t, start, "walk did not end")
		changed.update(func() { changed.rows = allRows[start : start+rowCount] })
		page, err := search(t, node, request)
		if err != nil { // The anchor has left the source.
			requireSourceFailure(t, err, changed.name, api.SourceChanged)
			return
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
}
