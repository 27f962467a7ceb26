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

func TestChangeBeforeThePosition(t *testing.T) {
	// The bookmark lies after 155 rows, inside the source page that starts at row 100.
	changes := map[string]func(rows []testRow) []testRow{
		"insertion at the start": func(rows []testRow) []testRow { return slices.Insert(rows, 0, testRow{key: 1}, testRow{key: 2}) },
		"insertion":              func(rows []testRow) []testRow { return slices.Insert(rows, 80, testRow{key: 801}) },
		"insertion near the position": func(rows []testRow) []testRow {
			return slices.Insert(rows, 120, testRow{key: 1201}, testRow{key: 1202})
		},
		"deletion":                    func(rows []testRow) []testRow { return slices.Delete(rows, 110, 150) },
		"insertion near the anchor":   func(rows []testRow) []testRow { return slices.Insert(rows, 153, testRow{key: 1531}) },
		"insertion three rows before": func(rows []testRow) []testRow { return slices.Insert(rows, 152, testRow{key: 1521}) },
		"deletion near the anchor":    func(rows []testRow) []testRow { return slices.Delete(rows, 152, 153) },
		"deletion up to the anchor":   func(rows []testRow) []testRow { return slices.Delete(rows, 0, 154) },
		"deletion of the anchor":      func(rows []testRow) []testRow { return slices.Delete(rows, 154, 155) },
	}
	for name, change := range changes {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber, source.CursorKeyset} {
			for _, isOrdered := range []bool{false, true} {
				runOnFakeClock(t, fmt.Sprintf("%s, cursor type %d, ordered %t", name, cursorType, isOrdered), func(t *testing.T) {
					changed := newTestSource(faultyName, 400, matchAll)
					changed.capabilities.CursorType = cursorType
					changed.setOrderedByID(isOrdered)
					changed.capabilities.FixedPageSize = cursorType != source.CursorOffset
					node := newTestEngine(t, []*testSource{changed})
					bookmark := bookmarkAfter(t, node, 155)
					expected := requireWalk(t, node, bookmark)
					consumed := changed.listRowNames()[:155]
					changed.update(func() { changed.rows = change(changed.rows) })
					if name == "insertion near the anchor" && !isOrdered && cursorType == source.CursorOffset { // It looks like a swap.
						requireEachRowOnce(t, expected, requireRows(t, node, bookmark), consumed...)
						return
					}
					require.Equal(t, expected, requireWalk(t, node, bookmark))
				})
			}
		}
	}
}

// moveRows gives the rows at the indexes from start to end the sort keys that follow the row at targetIndex, as an edit
// does in a source that is sorted by the time of the last change. Their ids stay.
func (s *testSource) moveRows(start, end, targetIndex int) {
	s.update(func() {
		key := s.rows[targetIndex].key
		for index := start; index < end; index++ {
			s.rows[index].id, s.rows[index].key = s.rows[index].key, key+1+index-start
		}
		slices.SortFunc(s.rows, func(left, right testRow) int { return left.key - right.key })
	})
}

func TestEditedRowsThatMoveHideNoRow(t *testing.T) {
	const rowCount = 301
	for _, current := range []struct {
		cursorType                        source.CursorType
		sourceCount, movedCount, distance int
	}{
		{source.CursorOpaque, 2, 1, 2}, {source.CursorOpaque, 2, 1, -50}, {source.CursorOpaque, 2, 6, 3}, {source.CursorOpaque, 60, 1, 4},
		{source.CursorOffset, 2, 1, 1}, {source.CursorOffset, 2, 1, 30}, {source.CursorOffset, 2, 1, -10}, {source.CursorOffset, 60, 1, -30},
		{source.CursorOffset, 2, 6, 3}, {source.CursorOffset, 2, 20, 10}, {source.CursorOffset, 2, 6, -30}, {source.CursorOpaque, 60, 6, 3}, {source.CursorOffset, 60, 6, 3},
	} {
		runOnFakeClock(t, fmt.Sprintf("%+v", current), func(t *testing.T) {
			sources := newTestSources(current.sourceCount, rowCount+40, func(index int, created *testSource) {
				for row := range created.rows {
					created.rows[row].key = (created.rows[row].key + index*100_000) * 10
				}
				setPageSize(11, current.cursorType)(index, created)
			})
			node, edited := newTestEngine(t, sources), sources[0]
			bookmark := bookmarkAfterTurns(t, node, rowCount, current.sourceCount)
			expected := requireWalk(t, node, bookmark)
			bookmarkRows := edited.listRowNames()[:rowCount]
			edited.moveRows(rowCount-current.movedCount, rowCount, rowCount-1+current.distance)
			requireEachRowOnceOrRestart(t, node, bookmark, edited, expected, bookmarkRows[:len(bookmarkRows)-current.movedCount]...)
		})
	}
}

func TestEditedRowThatMovesInsideAShortReplyHidesNoRow(t *testing.T) {
	for skip := 1; skip < 5; skip++ {
		sources := newTestSources(1, 300, func(int, *testSource) {})
		node := newTestEngine(t, sources)
		bookmark := replaceCursor(t, node, bookmarkAfter(t, node, 100), sources[0], 100-skip, int64(skip))
		names := sources[0].listRowNames()
		sources[0].moveRows(99, 100, 150)
		requireEachRowOnce(t, names[100:], requireRows(t, node, bookmark), names[:99]...)
	}
}

func TestRowsInsertedWithAPastTimeAreLateAndNoLoop(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorKeyset, source.CursorOffset} {
		for _, current := range []struct{ lateCount, emptyCount int }{{1, 0}, {1, 70}, {700, 0}} {
			runOnFakeClock(t, fmt.Sprintf("cursor type %d, %+v", cursorType, current), func(t *testing.T) {
				sources := newTestSources(2, 100, setPageSize(10, cursorType))
				edited := sources[1]
				for index := range edited.rows {
					if edited.rows[index].key *= 1000; index >= 10 {
						edited.rows[index].time = edited.rows[index].time.Add(time.Hour)
					}
				}
				node := newTestEngine(t, sources)
				bookmark := api.SearchRequest{PageToken: requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest}).NextPageToken}
				expected := requireWalk(t, node, bookmark)
				edited.update(func() {
					for index := range current.lateCount {
						edited.rows = slices.Insert(edited.rows, 10+index, testRow{key: edited.rows[9].key + 1 + index, time: baseTime.Add(20 * time.Second)})
					}
					if cursorType != source.CursorOffset && current.emptyCount > 0 {
						edited.emptyReplies = map[int]int{11: current.emptyCount}
						edited.shorten = func(int, int) int { return 1 }
					}
				})
				names := requireWalk(t, node, bookmark)
				require.Subset(t, names, expected)
				require.Len(t, names, len(expected)+current.lateCount)
			})
		}
	}
}
