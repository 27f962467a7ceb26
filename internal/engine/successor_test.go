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

func newDeepOrderlessSource(rowCount int) []*testSource {
	sources := newOrderlessSources(1, rowCount, source.CursorOpaque)
	sources[0].hidesOffsets, sources[0].capabilities.MaxPageSize = true, 1000
	return sources
}

// At these depths, one of the consumed rows often has the same 16 low hash bits as the deleted row.
func TestDeletionOfTheFirstUnreadRowRepeatsNoRow(t *testing.T) {
	for consumedCount := 60_050; consumedCount < 60_054; consumedCount++ {
		runOnFakeClock(t, fmt.Sprint(consumedCount), func(t *testing.T) {
			sources := newDeepOrderlessSource(consumedCount + 100)
			node, changed := newTestEngine(t, sources), sources[0]
			bookmark, names := bookmarkAfterTurns(t, node, consumedCount, 1), changed.listRowNames()
			changed.update(func() {
				changed.rows = slices.Concat([]testRow{{key: 1}}, changed.rows[:consumedCount], changed.rows[consumedCount+1:])
			})
			bookmark.PageSize = new(api.MaxPageSize)
			rows := requireRows(t, node, bookmark)
			require.Zero(t, len(rows)-99, "repeated rows")
			require.Equal(t, names[consumedCount+1:], listRowNames(rows))
			require.Empty(t, selectRows(rows, isMarked))
		})
	}
}

func TestLongBlockOfConsumedRowsThatMovesHidesNoRow(t *testing.T) {
	runOnFakeClock(t, "opaque cursors", func(t *testing.T) { requireNoRowIsPassed(t, newDeepOrderlessSource(6200), 6050, 5000, 20) })
}

// The replies equal those after an edit that moves the passed rows to the head of the source.
func TestMoveOfAllConsumedRowsOfADeepPositionHidesNoRow(t *testing.T) {
	requireNoRowIsPassed(t, newDeepOrderlessSource(1700), 1550, 1550, 20)
}

// The 1,000 rows before the offset all belong to the block, so only a whole replay finds the successor.
func TestLongBlockThatMovesInAnOffsetSourceHidesNoRow(t *testing.T) {
	sources := newDeepOrderlessSource(3200)
	sources[0].hidesOffsets, sources[0].capabilities.CursorType = false, source.CursorOffset
	requireNoRowIsPassed(t, sources, 3050, 2000, 20)
}

// One of the moved rows has the greatest rank of its epoch, which a cycle repeats too.
func TestConsumedRowsThatMoveToTheEndAreNoLoop(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		checkMoveOfConsumedRows(t, cursorType, 11, 0)
	}
}

func checkMoveOfConsumedRows(t *testing.T, cursorType source.CursorType, maxPageSize, arrivalCount int) {
	t.Helper()
	const consumedCount, rowCount = 400, 410
	sources := newOrderlessSources(1, rowCount+arrivalCount, cursorType)
	sources[0].capabilities.MaxPageSize = maxPageSize
	for index := range sources[0].rows {
		sources[0].rows[index].key *= 10
	}
	node, changed := newTestEngine(t, sources), sources[0]
	bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
	changed.moveRows(256, 356, rowCount-1)
	require.Subset(t, requireWalk(t, node, bookmark), names[consumedCount:])
}

func TestConsumedRowsThatMoveBeforeManyOthersAreNoLoop(t *testing.T) {
	checkMoveOfConsumedRows(t, source.CursorOpaque, 11, 3000)
	t.Run("over 128 replies on both sides", func(t *testing.T) { checkMoveOfConsumedRows(t, source.CursorOffset, 3, 3000) })
}

// A page ends in the reply that holds the moved row with the greatest rank, but before that row.
func TestPageThatEndsBeforeAMovedRowIsNoLoop(t *testing.T) {
	const consumedCount, movedEnd = 700, 710
	for _, pageSize := range []int{1, 2, 3} {
		runOnFakeClock(t, fmt.Sprintf("page size %d", pageSize), func(t *testing.T) {
			sources := newOrderlessSources(1, 1400, source.CursorOffset)
			sources[0].capabilities.MaxPageSize = 5
			for index := range sources[0].rows {
				sources[0].rows[index].key *= 20
			}
			node, changed := newTestEngine(t, sources), sources[0]
			request, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
			changed.moveRows(512, 650, movedEnd-1)
			request.PageSize = &pageSize
			require.Subset(t, requireWalk(t, node, request), names[consumedCount:])
		})
	}
}

// The edit moves the first unread row to the head, which equals a move of all consumed rows past it.
func TestSuccessorThatMovesToTheHeadIsDelivered(t *testing.T) {
	const consumedCount = 200
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, scramblesIDs := range []bool{false, true} {
			sources := newDeepOrderlessSource(1000)
			sources[0].scramblesIDs, sources[0].capabilities.CursorType = scramblesIDs, cursorType
			node, changed := newTestEngine(t, sources), sources[0]
			bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
			changed.update(func() {
				changed.rows = slices.Concat(changed.rows[consumedCount:][:1], changed.rows[:consumedCount], changed.rows[consumedCount+1:])
			})
			bookmark.PageSize = new(70)
			requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount:], names[:consumedCount]...)
		}
	}
}

// checkSuccessorChange requires that no row repeats after change and that any marks end, in a source whose cursors hold a key.
func checkSuccessorChange(t *testing.T, change anchorChange) {
	const consumedCount, maxMarkedCount = 200, 6
	for _, scramblesIDs := range []bool{true, false} {
		sources := newDeepOrderlessSource(300)
		changed := sources[0]
		changed.hidesOffsets, changed.scramblesIDs = false, scramblesIDs
		for index := range changed.rows {
			changed.rows[index].key += 100_000
		}
		node := newTestEngine(t, sources)
		page, names := requirePage(t, node, bookmarkAfter(t, node, consumedCount-api.DefaultPageSize)), changed.listRowNames()
		changed.update(func() { changed.rows = change(changed.rows, consumedCount-1) })
		rows := requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		require.Equal(t, names[consumedCount+1:], listRowNames(rows))
		require.Empty(t, selectRows(rows[maxMarkedCount:], isMarked))
	}
}

func TestCursorThatLeadsToTheAnchorSurvivesAChangedSuccessor(t *testing.T) {
	runOnFakeClock(t, "move to the head", func(t *testing.T) {
		node, changed, request := newWalkWithKeyCursors(t, 300, 200)
		names := changed.listRowNames()
		changed.update(func() {
			changed.rows = slices.Concat([]testRow{{key: 1, id: changed.rows[200].key}}, changed.rows[:200], changed.rows[201:])
		})
		requireEachRowOnceOrRestart(t, node, request, changed, names[201:], names[:200]...)
	})
	runOnFakeClock(t, "deletion with retention and an edited anchor", func(t *testing.T) {
		checkSuccessorChange(t, func(rows []testRow, anchorIndex int) []testRow {
			rows[anchorIndex].editCount++
			return slices.Concat(rows[3:anchorIndex+1], rows[anchorIndex+2:])
		})
	})
}

func newArrivals(rowCount int) []testRow {
	arrivals := make([]testRow, rowCount)
	for index := range arrivals {
		arrivals[index].key = index + 1
	}
	return arrivals
}

// The deletion starts a replay, which meets the anchor 12,000 rows after its expected index.
func TestDeletedSuccessorAfterManyArrivalsKeepsThePosition(t *testing.T) {
	checkSuccessorChange(t, func(rows []testRow, anchorIndex int) []testRow {
		return slices.Concat(newArrivals(12_000), rows[:anchorIndex+1], rows[anchorIndex+2:])
	})
}

// Each change starts a replay, although the stored cursor still leads to the anchor.
func TestChangeBesideTheAnchorAfterArrivalsHidesNoRow(t *testing.T) {
	const consumedCount = 200
	for name, change := range map[string]anchorChange{
		"displaced successor": func(rows []testRow, anchorIndex int) []testRow {
			return slices.Insert(rows, anchorIndex+1, testRow{key: rows[anchorIndex].key + 1})
		},
		"deleted successor and predecessor": func(rows []testRow, anchorIndex int) []testRow {
			return slices.Concat(rows[:anchorIndex-1], rows[anchorIndex:anchorIndex+1], rows[anchorIndex+2:])
		},
		"successor before the predecessors": func(rows []testRow, anchorIndex int) []testRow {
			moved := testRow{key: rows[anchorIndex-5].key - 1, id: rows[anchorIndex+1].key}
			return slices.Insert(slices.Delete(rows, anchorIndex+1, anchorIndex+2), anchorIndex-5, moved)
		},
		"insertions on both sides": func(rows []testRow, anchorIndex int) []testRow {
			return insertBeforeAnchor(insertBeforeAnchor(rows, anchorIndex+1), anchorIndex-5)
		},
	} {
		for _, arrivalCount := range []int{0, 50, 830, 3000, 20_000} {
			runOnFakeClock(t, fmt.Sprintf("%s, %d arrivals", name, arrivalCount), func(t *testing.T) {
				node, changed, request := newWalkWithKeyCursors(t, 300, consumedCount)
				consumed := changed.listRowNames()[:consumedCount]
				changed.update(func() { changed.rows = change(changed.rows, consumedCount-1) })
				unread := slices.DeleteFunc(changed.listRowNames(), func(name string) bool { return slices.Contains(consumed, name) })
				changed.update(func() { changed.rows = slices.Concat(newArrivals(arrivalCount), changed.rows) })
				_, isRestarted := requireEachRowOnceOrRestart(t, node, request, changed, unread, consumed...)
				require.False(t, isRestarted && name == "displaced successor")
			})
		}
	}
}

// The row that breaks the order of the ids is a duplicate candidate, which starts a replay.
func TestDuplicateCandidateAfterManyArrivalsKeepsThePosition(t *testing.T) {
	const consumedCount = 200
	sources := newDeepOrderlessSource(300)
	changed := sources[0]
	changed.hidesOffsets, changed.scramblesIDs, changed.rows[250].id = false, false, 50_000
	for index := range changed.rows {
		changed.rows[index].key += 100_000
	}
	node := newTestEngine(t, sources)
	page, names := requirePage(t, node, bookmarkAfter(t, node, consumedCount-api.DefaultPageSize)), changed.listRowNames()
	changed.update(func() { changed.rows = slices.Concat(newArrivals(12_000), changed.rows) })
	require.Equal(t, names[consumedCount:], requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken}))
}

// newWalkWithKeyCursors returns the request after consumedCount rows of an orderless source whose cursors hold a key.
func newWalkWithKeyCursors(t *testing.T, rowCount, consumedCount int) (*Engine, *testSource, api.SearchRequest) {
	t.Helper()
	sources := newDeepOrderlessSource(rowCount)
	sources[0].hidesOffsets = false
	for index := range sources[0].rows {
		sources[0].rows[index].key += 100_000
	}
	node := newTestEngine(t, sources)
	page := requirePage(t, node, bookmarkAfter(t, node, consumedCount-api.DefaultPageSize))
	return node, sources[0], api.SearchRequest{PageToken: page.NextPageToken}
}

// The source deletes the last two consumed rows, and then inserts or deletes rows around the position.
func TestChangesAfterADeletionOfTheLastConsumedRowsHideNoRow(t *testing.T) {
	insertRows := func(rows []testRow) []testRow {
		for offset := range 50 {
			rows = slices.Insert(rows, 97+offset, testRow{key: rows[96].key + 1 + offset, time: rows[96].time})
		}
		return rows
	}
	risingIDs := newDeepOrderlessSource(200)
	risingIDs[0].scramblesIDs = false
	for name, current := range map[string]struct {
		sources     []*testSource
		change      func(rows []testRow) []testRow
		unreadIndex int
	}{
		"insertions":               {newDeepOrderlessSource(200), insertRows, 100},
		"insertions, rising ids":   {risingIDs, insertRows, 100},
		"insertions, rising times": {newSourceWithRisingTimes(200), insertRows, 100},
		"deletions, rising times":  {newSourceWithRisingTimes(1300), func(rows []testRow) []testRow { return slices.Delete(rows, 98, 120) }, 122},
	} {
		t.Run(name, func(t *testing.T) {
			node, changed := newTestEngine(t, current.sources), current.sources[0]
			bookmark, names := bookmarkAfter(t, node, 100), changed.listRowNames()
			changed.update(func() { changed.rows = slices.Delete(changed.rows, 98, 100) })
			requireEachRowOnceOrRestart(t, node, bookmark, changed, names[100:], names[:100]...)
			changed.update(func() { changed.rows = current.change(changed.rows) })
			requireEachRowOnceOrRestart(t, node, bookmark, changed, names[current.unreadIndex:], names[:100]...)
		})
	}
}

func newSourceWithRisingTimes(rowCount int) []*testSource {
	sources := newDeepOrderlessSource(rowCount)
	for index := range sources[0].rows {
		sources[0].rows[index].time = baseTime.Add(time.Duration(index) * time.Second)
	}
	return sources
}

// The anchor and its successor are deleted, so only the history shows the consumed rows after the insertion.
func TestInsertionBeforeADeletedAnchorAndSuccessorLeavesNoRepeatUnmarked(t *testing.T) {
	for deletedCount, lastIndex := range map[int]int{1: 98, 10: 84} {
		for insertionIndex := 45; insertionIndex <= lastIndex; insertionIndex++ {
			t.Run(fmt.Sprintf("%d deleted, insertion at %d", deletedCount, insertionIndex), func(t *testing.T) {
				checkInsertionBeforeDeletedRows(t, insertionIndex, deletedCount)
			})
		}
	}
}

// checkInsertionBeforeDeletedRows deletes the last deletedCount of 100 consumed rows and the successor, and inserts 150 rows at insertionIndex.
func checkInsertionBeforeDeletedRows(t *testing.T, insertionIndex, deletedCount int) {
	const consumedCount = 100
	sources := newDeepOrderlessSource(300)
	changed := sources[0]
	changed.hidesOffsets, changed.scramblesIDs = false, false
	for index := range changed.rows {
		changed.rows[index].key *= 10
	}
	node := newTestEngine(t, sources)
	bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
	changed.update(func() {
		inserted := make([]testRow, 150)
		for index := range inserted {
			inserted[index].key = changed.rows[insertionIndex-1].key + 1 + index
		}
		changed.rows = slices.Insert(slices.Delete(changed.rows, consumedCount-deletedCount, consumedCount+1), insertionIndex, inserted...)
	})
	requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount+1:], names[:consumedCount]...)
}

func TestBrieflyPartialSourceKeepsItsPosition(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, visibleCount := range []int{0, 2} {
			sources := newOrderlessSources(1, 200, cursorType)
			node, changed := newTestEngine(t, sources), sources[0]
			bookmark, names, allRows := bookmarkAfter(t, node, 100), changed.listRowNames(), changed.rows
			changed.update(func() { changed.rows = allRows[:visibleCount] })
			_, request, err := readUntilError(t, node, bookmark, changed.name)
			requireSourceFailure(t, err, changed.name, api.SourceChanged)
			changed.update(func() { changed.rows = allRows })
			require.Equal(t, names[100:], requireWalk(t, node, request))
		}
	}
}

func TestChangeThatRepeatsNoPredecessorMarksFewRows(t *testing.T) {
	checkFewRowsAreMarked(t, deleteConsumedRows(0), insertBeforeAnchor)
	checkFewRowsAreMarked(t, deleteConsumedRows(1), deleteConsumedRows(1))
}

func TestChangeThatRepeatsPredecessorsMarksFewRows(t *testing.T) {
	checkFewRowsAreMarked(t, insertBeforeAnchor, insertBeforeAnchor)
}

func TestOrderThatBreaksAfterADeletedAnchorMarksNoRow(t *testing.T) {
	sources := newDeepOrderlessSource(1000)
	node, changed := newTestEngine(t, sources), sources[0]
	changed.scramblesIDs, changed.rows[500].id = false, 1
	bookmark := bookmarkAfter(t, node, 100)
	changed.update(func() { changed.rows = deleteConsumedRows(1)(changed.rows, 99) })
	require.Empty(t, selectRows(requireRows(t, node, bookmark), isMarked))
}

type anchorChange func(rows []testRow, anchorIndex int) []testRow

func insertBeforeAnchor(rows []testRow, anchorIndex int) []testRow {
	return slices.Insert(rows, anchorIndex, testRow{key: rows[anchorIndex].key - 1})
}

func deleteConsumedRows(rowCount int) anchorChange {
	return func(rows []testRow, anchorIndex int) []testRow {
		return slices.Delete(rows, anchorIndex+1-rowCount, anchorIndex+1)
	}
}

// checkFewRowsAreMarked applies one of changes after each of the first pages of a source whose ids and times have no order.
func checkFewRowsAreMarked(t *testing.T, changes ...anchorChange) {
	sources := newDeepOrderlessSource(1000)
	node, changed := newTestEngine(t, sources), sources[0]
	names, request := changed.listRowNames(), api.SearchRequest{Query: "*", PageSize: new(100)}
	var rows []api.Row
	for _, changeRows := range changes {
		page := requirePage(t, node, request)
		rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
		anchorIndex := slices.Index(changed.listRowNames(), listRowNames(rows)[len(rows)-1])
		changed.update(func() { changed.rows = changeRows(changed.rows, anchorIndex) })
	}
	rows = append(rows, requireRows(t, node, request)...)
	require.Subset(t, listRowNames(rows), names)
	var delivered deliveries
	for _, row := range rows {
		delivered.addRow(row)
	}
	delivered.requireAll(t, nil)
	require.LessOrEqual(t, len(selectRows(rows, isMarked)), 30, "rows with may_repeat")
}

func TestInsertionsBeforeADeletedAnchorLeaveNoRepeatUnmarked(t *testing.T) {
	const consumedCount = 100
	sources := newOrderlessSources(1, 300, source.CursorOffset)
	sources[0].scramblesIDs, sources[0].capabilities.MaxPageSize, sources[0].capabilities.FixedPageSize = false, 70, true
	node, changed := newTestEngine(t, sources), sources[0]
	bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
	changed.update(func() {
		changed.rows = slices.Delete(changed.rows, consumedCount-1, consumedCount)
		for index := consumedCount - 2; index > consumedCount-20; index-- {
			for range 5 {
				changed.rows = insertBeforeAnchor(changed.rows, index)
			}
		}
	})
	requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount:], names[:consumedCount]...)
}

// moveSuccessorAndDeletePredecessor moves the row after the anchor to the head, and deletes the row before the anchor.
func moveSuccessorAndDeletePredecessor(rows []testRow, anchorIndex int) []testRow {
	return slices.Concat([]testRow{{key: 1, id: rows[anchorIndex+1].key}}, rows[:anchorIndex-1], rows[anchorIndex:anchorIndex+1], rows[anchorIndex+2:])
}

func TestMovedSuccessorBesideADeletionHidesNoRow(t *testing.T) {
	const consumedCount = 200
	node, changed, request := newWalkWithKeyCursors(t, 300, consumedCount)
	names := changed.listRowNames()
	changed.update(func() { changed.rows = moveSuccessorAndDeletePredecessor(changed.rows, consumedCount-1) })
	rows, _ := requireEachRowOnceOrRestart(t, node, request, changed, names[consumedCount+1:], names[:consumedCount]...)
	require.Empty(t, selectRows(rows, isMarked))
}

// Up to the last row, the replies equal those after a deletion of the predecessor.
func TestPredecessorThatMovesToTheEndBesideAMovedSuccessorIsMarked(t *testing.T) {
	const consumedCount = 200
	node, changed, request := newWalkWithKeyCursors(t, 4000, consumedCount)
	names := changed.listRowNames()
	changed.update(func() {
		moved := testRow{key: changed.rows[len(changed.rows)-1].key + 1, id: changed.rows[consumedCount-2].key}
		changed.rows = append(moveSuccessorAndDeletePredecessor(changed.rows, consumedCount-1), moved)
	})
	requireEachRowOnceOrRestart(t, node, request, changed, names[consumedCount+1:], names[:consumedCount]...)
}

// The replies equal those after 12,000 arrivals and an expiry. A replay without a bound would accept the anchor, and lose the rows before it.
func TestDistantMoveOfAllConsumedRowsAfterAnExpiryIsRefused(t *testing.T) {
	const rowCount = 12_300
	node, changed, request := newWalkWithKeyCursors(t, rowCount, 200)
	changed.moveRows(0, 300, rowCount-1)
	changed.update(func() { changed.generation++ })
	_, _, err := readUntilError(t, node, request, changed.name)
	requireSourceFailure(t, err, changed.name, api.SourceChanged)
}
