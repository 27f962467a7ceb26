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
	knownbug.Run(t, "expected: 1", func(t *testing.T) { requireNoRowIsPassed(t, newDeepOrderlessSource(1700), 1550, 1550, 20) })
}

// An offset is sought only within 1,000 rows, which all belong to the block.
func TestLongBlockThatMovesInAnOffsetSourceHidesNoRow(t *testing.T) {
	knownbug.Run(t, "expected: 1", func(t *testing.T) {
		sources := newDeepOrderlessSource(3200)
		sources[0].hidesOffsets, sources[0].capabilities.CursorType = false, source.CursorOffset
		requireNoRowIsPassed(t, sources, 3050, 2000, 20)
	})
}

func TestSourceThatKeepsLosingItsPositionIsRefused(t *testing.T) {
	sources := newDeepOrderlessSource(200)
	node, changed := newTestEngine(t, sources), sources[0]
	request := bookmarkAfter(t, node, 100)
	for range 100 {
		changed.update(func() {
			for index := range changed.rows {
				changed.rows[index].key += 10_000
			}
		})
		page, err := search(t, node, request)
		if err != nil {
			requireSourceFailure(t, err, changed.name, api.SourceChanged)
			return
		}
		require.Len(t, selectRows(page.Rows, isMarked), len(page.Rows))
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	require.FailNow(t, "no page was refused")
}
