package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The tests in this file change a source without a key around its position.

func startUnorderedWalk(t *testing.T, sources ...*testSource) *ledgerWalk {
	t.Helper()
	return newLedgerWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
}

// finishWalk reads the remaining pages, and is requireEachRowOnce for the present rows of sources.
func (w *ledgerWalk) finishWalk(sources ...*testSource) {
	w.Helper()
	w.readToEnd(api.DefaultPageSize)
	var names []string
	for _, each := range sources {
		names = append(names, each.listRowNames()...)
	}
	w.requireEachRowOnce(names)
}

// The row after the successor moves before the anchor, where an inserted row is behind the position.
func TestCatchUpDeliversARowThatAShuffleMovesBeforeTheAnchor(t *testing.T) {
	const consumedCount = 38
	changed := newOrderlessSources(1, consumedCount+30, source.CursorOffset)[0]
	changed.hidesOffsets = true
	walk := startUnorderedWalk(t, changed)
	walk.readRows(consumedCount)
	changed.permuteRows(consumedCount-3, []int{0, 1, 4, 2, 3})
	walk.finishWalk(changed)
}

// The replies equal those after 32 arrivals at the head of a source of 60 rows.
func TestCatchUpDeliversTheRowsThatABulkMovePasses(t *testing.T) {
	changed := newOrderlessSources(1, 92, source.CursorOpaque)[0]
	walk := startUnorderedWalk(t, changed)
	walk.readRows(9)
	changed.moveRows(0, 60, 91)
	changed.update(func() { changed.generation++ })
	walk.finishWalk(changed)
}

// The ids have risen so far, so the row after the last reply was not read.
func TestCatchUpDeliversTheRowsThatABlockPassesInAFilteredStream(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for consumedCount := 291; consumedCount < 313; consumedCount++ {
			sources := newOrderlessSources(1, 400, cursorType)
			walk, changed := newLedgerWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: residualQuery}), sources[0]
			changed.hidesOffsets, changed.scramblesIDs = true, false
			walk.readRows(consumedCount)
			changed.moveRows(consumedCount-90, consumedCount, consumedCount+19)
			walk.finishWalk(changed)
		}
	}
}

func TestLedgerDropsTheRepeatsAfterOverAThousandInsertions(t *testing.T) {
	changed := newSourceWithRisingTimes(200)[0]
	for index := range changed.rows {
		changed.rows[index].key *= 20
	}
	walk := startUnorderedWalk(t, changed)
	walk.readRows(100)
	changed.update(func() { changed.rows = slices.Delete(changed.rows, 98, 100) })
	walk.readPage(1)
	for offset := range 1100 {
		changed.update(func() {
			changed.rows = slices.Insert(changed.rows, 97+offset, testRow{key: changed.rows[96].key + 1 + offset, time: changed.rows[96].time})
		})
	}
	walk.finishWalk(changed)
}

// Two fingerprints do not tell the two consumed rows after the insertion from unread ones.
func TestLedgerDropsTheConsumedRowsBetweenAnInsertionAndADeletion(t *testing.T) {
	const consumedCount, insertionIndex, deletedCount = 100, 88, 10
	changed := newDeepOrderlessSource(300)[0]
	changed.hidesOffsets, changed.scramblesIDs = false, false
	for index := range changed.rows {
		changed.rows[index].key *= 10
	}
	walk := startUnorderedWalk(t, changed)
	walk.readRows(consumedCount)
	changed.update(func() {
		inserted := make([]testRow, 150)
		for index := range inserted {
			inserted[index].key = changed.rows[insertionIndex-1].key + 1 + index
		}
		changed.rows = slices.Insert(slices.Delete(changed.rows, consumedCount-deletedCount, consumedCount+1), insertionIndex, inserted...)
	})
	walk.finishWalk(changed)
}

func TestLedgerRemovesTheMarksAfterADeletionOfPredecessors(t *testing.T) {
	changed := newDeepOrderlessSource(1000)[0]
	walk := startUnorderedWalk(t, changed)
	walk.readPage(100)
	changed.update(func() { changed.rows = deleteConsumedRows(2)(changed.rows, 99) })
	walk.readToEnd(100)
	walk.requireEachRowOnce(changed.listRowNames())
}

func TestLedgerDropsTheRepeatsAfterASuccessorMovesFarBeforeThePosition(t *testing.T) {
	const consumedCount = 1501
	sources := newOrderlessSources(2, 1600, source.CursorOpaque)
	changed := sources[0]
	changed.hidesOffsets, changed.capabilities.MaxPageSize = true, 100
	walk := startUnorderedWalk(t, sources...)
	walk.readTurns(consumedCount, len(sources))
	changed.update(func() {
		changed.rows = slices.Concat(changed.rows[consumedCount:][:1], changed.rows[:consumedCount], changed.rows[consumedCount+1:])
	})
	walk.readToEnd(10 * len(sources))
	walk.finishWalk(sources...)
}

func TestRestartRepeatsNoRowAfterASourceLosesItsLastConsumedRows(t *testing.T) {
	sources := newOrderlessSources(2, 200, source.CursorOffset)
	walk, changed := startUnorderedWalk(t, sources...), sources[0]
	walk.readTurns(101, len(sources))
	changed.update(func() { changed.rows = slices.Delete(changed.rows, 2, 101) })
	walk.readToEnd(10 * len(sources))
	assert.Equal(t, 1, walk.restartCount)
	walk.finishWalk(sources...)
}

func TestRestartRepeatsNoRowAfterArrivalsAndALostAnchorOrCursor(t *testing.T) {
	const consumedCount = 200
	for name, change := range map[string]func(changed *testSource){
		"deleted anchor": func(changed *testSource) {
			changed.rows = slices.Concat(newArrivals(50), deleteConsumedRows(1)(changed.rows, consumedCount-1))
		},
		"expired cursor": func(changed *testSource) {
			changed.rows, changed.generation = slices.Concat(newArrivals(12_000), changed.rows), 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			changed := newDeepOrderlessSource(300)[0]
			changed.hidesOffsets = false
			for index := range changed.rows {
				changed.rows[index].key += 100_000
			}
			walk := startUnorderedWalk(t, changed)
			walk.readRows(consumedCount - api.DefaultPageSize)
			walk.readPage(api.DefaultPageSize)
			changed.update(func() { change(changed) })
			walk.finishWalk(changed)
		})
	}
}

// checkLedgerUnderRandomChanges is modelFederation.checkWalk for a client with a ledger, whose pass follows the last change.
func (f *modelFederation) checkLedgerUnderRandomChanges(t *testing.T, random *rand.Rand, request api.SearchRequest) {
	walk := newLedgerWalk(t, f.node, request)
	for !walk.isAtEnd() {
		page := walk.readPage(pick(random, 1, 2, 7, 10) * len(f.sources))
		synctest.Wait() // Reads can outlive the page.
		f.applyRandomChanges(random, &Page{Page: *page})
	}
	var names []string
	for index, each := range f.sources {
		each.mutex.Lock()
		each.changesLeft = 0
		for _, row := range each.rows {
			if row.isMatch {
				names = append(names, fmt.Sprintf("%03d/%d", index, row.id))
			}
		}
		each.mutex.Unlock()
	}
	walk.requireEachRowOnce(names)
}

func TestLedgerRemovesTheMarksOfASourceWithPagesOfOneRow(t *testing.T) {
	for _, seed := range []uint64{2200455, 32000792} {
		synctest.Test(t, func(t *testing.T) {
			random := newRandom(seed)
			order := pick(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest)
			changing := newModelSource(random, 200, order != api.OrderInterleave)
			changing.changesLeft, changing.changeChance = 100, pick(random, 0.3, 1)
			federation := newModelFederation(t, []*modelSource{changing})
			federation.checkLedgerUnderRandomChanges(t, random, api.SearchRequest{Query: matchQuery, Order: order})
		})
	}
}

func TestLedgerDropsTheRepeatsOfAChangingSourceAmongDeferredOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := newRandom(33000164)
		newDeferredFederation(t, random).checkLedgerUnderRandomChanges(t, random, api.SearchRequest{Query: matchQuery})
	})
}
