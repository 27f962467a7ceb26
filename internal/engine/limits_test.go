package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/count"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// These tests assert the limits that docs/guides/guarantees.md states, each by what a client observes.

// newOrderlessSources returns unordered sources whose ids and times show no order either.
func newOrderlessSources(sourceCount, rowCount int, cursorType source.CursorType) []*testSource {
	return newTestSources(sourceCount, rowCount, func(index int, created *testSource) {
		created.scramblesIDs, created.capabilities.CursorType, created.capabilities.MaxPageSize = true, cursorType, 11
		for row := range created.rows {
			created.rows[row].key, created.rows[row].time = (created.rows[row].key+index*100_000)*10, time.Time{}
		}
	})
}

// readUntilError pages from request to the end or the first error, and returns the rows and the last request. It requires
// that each page lists unverifiedName in unverified_sources.
func readUntilError(t *testing.T, node *Engine, request api.SearchRequest, unverifiedName string) (rows []api.Row, _ api.SearchRequest, _ error) {
	t.Helper()
	for range maxTestPages {
		page, err := search(t, node, request)
		if err != nil {
			return rows, request, err
		}
		require.Contains(t, page.UnverifiedSources, unverifiedName)
		if rows = append(rows, page.Rows...); page.NextPageToken == "" {
			return rows, request, nil
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	require.FailNow(t, "walk did not end")
	return nil, request, nil
}

// selectRows returns the names of the rows that isSelected.
func selectRows(rows []api.Row, isSelected func(api.Row) bool) []string {
	return listRowNames(slices.DeleteFunc(slices.Clone(rows), func(row api.Row) bool { return !isSelected(row) }))
}

func isMarked(row api.Row) bool { return row.MayRepeat }

func TestLostPositionOfAnUnorderedSourceIsRestarted(t *testing.T) {
	const consumedCount, sourceCount = 101, 60
	for name, change := range map[string]func(changed *testSource){
		"anchor deleted": func(changed *testSource) { changed.rows = slices.Delete(changed.rows, 2, consumedCount) },
		"anchor edited and shifted": func(changed *testSource) {
			changed.rows[consumedCount-1].editCount++
			changed.rows = slices.Delete(changed.rows, 2, consumedCount-1)
		},
	} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			runOnFakeClock(t, fmt.Sprintf("%s, cursor type %d", name, cursorType), func(t *testing.T) {
				sources := newOrderlessSources(sourceCount, 200, cursorType)
				node, changed := newTestEngine(t, sources), sources[0]
				changed.hidesOffsets = true
				bookmark := bookmarkAfterTurns(t, node, consumedCount, sourceCount)
				isChanged := func(row api.Row) bool { return row.Source == changed.name }
				isOther := func(row api.Row) bool { return !isChanged(row) }
				expected, consumed := selectRows(requireRows(t, node, bookmark), isOther), changed.listRowNames()[:consumedCount]
				changed.update(func() { change(changed) })

				rows, request, err := readUntilError(t, node, bookmark, changed.name)
				requireSourceFailure(t, err, changed.name, api.SourceChanged)
				request.RestartSources = []string{changed.name}
				rows = append(rows, requireRows(t, node, request)...)
				require.Equal(t, changed.listRowNames(), selectRows(rows, isChanged))
				requireEachRowOnce(t, expected, rows, consumed...)
				require.Empty(t, selectRows(rows, func(row api.Row) bool { return isOther(row) && row.MayRepeat }))
			})
		}
	}
}

// residualQuery matches every row of newTestSources, and no source applies it.
const residualQuery = "text:zebra"

// skipFirstPage returns the request after a first page of rowCount rows of queryText.
func skipFirstPage(t *testing.T, node *Engine, queryText string, rowCount int) api.SearchRequest {
	t.Helper()
	page := requirePage(t, node, api.SearchRequest{Query: queryText, PageSize: &rowCount})
	require.Len(t, page.Rows, rowCount)
	return api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(api.DefaultPageSize)}
}

// A filtered stream does not read the successor while the ids rise.
func TestInsertionBeforeThePositionOfAFilteredStreamHidesNoRow(t *testing.T) {
	checkInsertionBeforePosition(t, false, residualQuery)
}

func TestInsertionBeforeThePositionOfAnUnfilteredStreamMarksNoRow(t *testing.T) {
	checkInsertionBeforePosition(t, false, "*")
}

func TestInsertionBeforeThePositionOfAnOrderlessSourceMarksNoRow(t *testing.T) {
	checkInsertionBeforePosition(t, true, "*")
}

// checkInsertionBeforePosition gives the position each index of a reply. The source is refused only if the successor is unknown.
func checkInsertionBeforePosition(t *testing.T, scramblesIDs bool, queryText string) {
	readsSuccessor := scramblesIDs || queryText != residualQuery
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		runOnFakeClock(t, fmt.Sprintf("cursor type %d", cursorType), func(t *testing.T) {
			for consumedCount := 101; consumedCount < 123; consumedCount++ {
				sources := newOrderlessSources(1, 200, cursorType)
				node, changed := newTestEngine(t, sources), sources[0]
				changed.hidesOffsets, changed.scramblesIDs = true, scramblesIDs
				bookmark, names := skipFirstPage(t, node, queryText, consumedCount), changed.listRowNames()
				changed.update(func() {
					changed.rows = slices.Insert(changed.rows, consumedCount-2, testRow{key: changed.rows[consumedCount-3].key + 2, isMatch: true})
				})
				rows, isRestarted := requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount:], names[:consumedCount]...)
				require.False(t, readsSuccessor && isRestarted, "refused after %d consumed rows", consumedCount)
				require.Empty(t, selectRows(rows, isMarked), "after %d consumed rows", consumedCount)
			}
		})
	}
}

// The moved rows keep their content and their order, so only the row after the anchor tells the move from an insertion.
func TestLastRowsOfAnUnorderedSourceThatMoveTogetherHideNone(t *testing.T) {
	const consumedCount = 301
	for _, cursorKind := range []string{"keys", "hidden offsets", "offsets"} {
		for _, movedCount := range []int{1, 3, 90, 250} {
			for _, passedCount := range []int{1, 20} {
				runOnFakeClock(t, fmt.Sprintf("%s, %d rows pass %d", cursorKind, movedCount, passedCount), func(t *testing.T) {
					sources := newOrderlessSources(2, 400, map[string]source.CursorType{"offsets": source.CursorOffset}[cursorKind])
					sources[0].hidesOffsets, sources[0].capabilities.MaxPageSize = cursorKind == "hidden offsets", 25
					requireNoRowIsPassed(t, sources, consumedCount, movedCount, passedCount)
				})
			}
		}
	}
}

// A full reply has ended with the anchor, so the row after it is unknown.
func TestRowsThatMoveFromTheEndOfAFullReplyHideNone(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, movedCount := range []int{1, 3, 30, 90} {
			for _, passedCount := range []int{2, 5, 20, 80} {
				t.Run(fmt.Sprintf("cursor type %d, %d rows pass %d", cursorType, movedCount, passedCount), func(t *testing.T) {
					requireNoRowIsPassed(t, newOrderlessSources(2, 400, cursorType), 301, movedCount, passedCount)
				})
			}
		}
	}
}

// The successor is unknown, and the new keys of the 250 rows alternate with those of unread rows.
func TestRowsThatMoveInSeveralBlocksHideNone(t *testing.T) {
	for name, input := range map[string]struct {
		cursorType  source.CursorType
		passedCount int
	}{"keys, 2 rows": {source.CursorOpaque, 2}, "offsets, 2 rows": {source.CursorOffset, 2}, "offsets, 80 rows": {source.CursorOffset, 80}} {
		t.Run(name, func(t *testing.T) {
			requireNoRowIsPassed(t, newOrderlessSources(2, 400, input.cursorType), 301, 250, input.passedCount)
		})
	}
}

// With an unknown successor, this move gives the replies of TestInsertionThreeRowsBeforeAnUnorderedPositionRepeatsNone.
func TestRowsThatMovePastOneUnknownRowHideNone(t *testing.T) {
	requireNoRowIsPassed(t, newOrderlessSources(2, 400, source.CursorOffset), 301, 1, 1)
	requireNoRowIsPassed(t, newOrderlessSources(2, 400, source.CursorOffset), 301, 3, 1)
}

// A reply has ended with the anchor, and the cursor leads into the moved rows, as it does after an insertion at the start of the source.
func TestRowsThatMoveAcrossAHiddenOffsetHideNone(t *testing.T) {
	sources := newOrderlessSources(2, 400, source.CursorOpaque)
	sources[0].hidesOffsets = true
	requireNoRowIsPassed(t, sources, 301, 90, 20)
}

func TestRowsOfASourceWithRisingIDsThatMoveAcrossAHiddenOffsetHideNone(t *testing.T) {
	sources := newOrderlessSources(2, 400, source.CursorOpaque)
	sources[0].hidesOffsets, sources[0].scramblesIDs = true, false
	requireNoRowIsPassed(t, sources, 301, 90, 20)
	checkMoveAmongRisingIDs(t, "*")
}

// checkMoveAmongRisingIDs moves the last 90 consumed rows past 20 unread ones, with the position at each index of a reply.
func checkMoveAmongRisingIDs(t *testing.T, queryText string) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for consumedCount := 291; consumedCount < 313; consumedCount++ {
			sources := newOrderlessSources(1, 400, cursorType)
			node, changed := newTestEngine(t, sources), sources[0]
			changed.hidesOffsets, changed.scramblesIDs = true, false
			request, names := skipFirstPage(t, node, queryText, consumedCount), changed.listRowNames()
			changed.moveRows(consumedCount-90, consumedCount, consumedCount+19)
			requireEachRowOnceOrRestart(t, node, request, changed, names[consumedCount:], names[:consumedCount]...)
		}
	}
}

// Rows 160 to 189 move past the unread ones. The deletion of 150 other consumed rows leaves them at a smaller index.
func TestDeletionThatMasksAMoveOfConsumedRowsHidesNoRow(t *testing.T) {
	const consumedCount = 201
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, target := range []int{280, 300} {
			sources := newOrderlessSources(1, 300, cursorType)
			node, changed := newTestEngine(t, sources), sources[0]
			changed.hidesOffsets = true
			bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
			changed.update(func() {
				changed.rows = slices.Concat(changed.rows[:21], changed.rows[consumedCount:target], changed.rows[160:190], changed.rows[target:])
			})
			rows, request, err := readUntilError(t, node, bookmark, changed.name)
			requireSourceFailure(t, err, changed.name, api.SourceChanged)
			request.RestartSources = []string{changed.name}
			requireEachRowOnce(t, names[consumedCount:], append(rows, requireRows(t, node, request)...), names[:consumedCount]...)
		}
	}
}

func requireNoRowIsPassed(t *testing.T, sources []*testSource, consumedCount, movedCount, passedCount int) {
	t.Helper()
	node, changed := newTestEngine(t, sources), sources[0]
	bookmark, names := bookmarkAfterTurns(t, node, consumedCount, len(sources)), changed.listRowNames()
	changed.moveRows(consumedCount-movedCount, consumedCount, consumedCount+passedCount-1)
	requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount:], names[:consumedCount]...)
}

func TestCycleOfAnOrderlessSourceAmongSixtyRepeatsRowsUntilTheGuard(t *testing.T) {
	const cycleStart, cycleEnd = 40, 140
	runOnFakeClock(t, "fixed pages", func(t *testing.T) {
		sources := newOrderlessSources(60, 150, source.CursorOpaque)
		sources[1].capabilities.FixedPageSize = true
		node, faulty := newTestEngine(t, sources), sources[1]
		faulty.intercept = goBackAt(cycleStart, cycleEnd)
		rows, _, err := readUntilError(t, node, api.SearchRequest{Query: "*"}, faulty.name)
		failure := requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
		names := selectRows(rows, func(row api.Row) bool { return row.Source == faulty.name })
		require.Equal(t, faulty.listRowNames()[:cycleEnd], names[:cycleEnd])
		require.Greater(t, len(names), cycleEnd)
		require.Less(t, len(names), 6*cycleEnd)
		require.Contains(t, failure.Detail, "may have repeated from row_offset")
	})
}

func TestShortRunOfTiesThatLosesItsLastDeliveredRows(t *testing.T) {
	const runStart, consumedCount, runEnd = 20, 25, 27
	for _, ordersTies := range []bool{false, true} {
		runOnFakeClock(t, fmt.Sprint("ordered by id: ", ordersTies), func(t *testing.T) {
			changed := newTestSource(faultyName, 60, matchAll)
			changed.setTimePushdown(query.PushdownExact)
			changed.capabilities.OrdersTiesByID = ordersTies
			for index := runStart; index < runEnd; index++ {
				changed.rows[index].time = changed.rows[runStart].time
			}
			node, names := newTestEngine(t, []*testSource{changed}), changed.listRowNames()
			bookmark := bookmarkAfter(t, node, consumedCount)
			require.Equal(t, iterator.ClassSeekable, requireOpened(t, node, bookmark).getClass(0))
			changed.update(func() { changed.rows = slices.Delete(changed.rows, consumedCount-2, consumedCount) })
			rows := requireRows(t, node, bookmark)
			if ordersTies {
				require.Equal(t, names[consumedCount:], listRowNames(rows))
				require.Empty(t, selectRows(rows, isMarked))
				return
			}
			require.Equal(t, slices.Concat(names[runStart:consumedCount-2], names[consumedCount:]), listRowNames(rows))
			require.Equal(t, slices.Concat(names[runStart:consumedCount-2], names[consumedCount:runEnd]), selectRows(rows, isMarked))
		})
	}
}

// Fixed pages share no row, so they join by a second read of both.
func TestShiftThatIsUndoneBetweenFixedPagesHidesNoRow(t *testing.T) {
	for index := range 4 {
		for deletion := 1; deletion <= 7; deletion++ {
			for insertion := deletion + 1; insertion <= 8; insertion++ {
				page := walkAcrossCancellingShifts(t, index, deletion, insertion)
				require.Subset(t, listRowNames(page.Rows), []string{"a/5", "a/6", "a/7", "a/8", "a/9"}, "before the requests %d and %d", deletion, insertion)
				require.Equal(t, []string{"a"}, page.UnverifiedSources)
			}
		}
	}
}

func TestCheckpointOfACountKeepsItsUnverifiedSources(t *testing.T) {
	node := newListEngine(t, newListSource(pushedTimeField), newListSource(pushedTimeField))
	opened, tally := requireOpened(t, node, api.SearchRequest{Query: "*"}), count.NewTally(2)
	tally.IsUnverified[1] = true
	checkpoint, err := node.keys.SealCheckpoint(opened.token, opened.token.State, tally)
	require.NoError(t, err)
	var names []string
	require.NoError(t, node.Count(t.Context(), Caller{}, &api.SearchRequest{PageToken: checkpoint}, func(report *CountReport) error {
		names = report.UnverifiedSources
		return nil
	}))
	require.Equal(t, []string{"b"}, names)
}

func TestShortRepliesAreJoinedByASharedRow(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, pageSize := range []int{1, 7, 200} {
			listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
			listed.capabilities.CursorType = cursorType
			listed.capabilities.OrdersTiesByID = true
			listed.shorten = func(_, limit int) int { return min((limit+1)/2, 5) }
			for id := range 100 {
				listed.rows = append(listed.rows, formatTimedRow(id, id))
			}
			var delivered deliveries
			delivered.readPages(t, newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize}, maxTestPages)
			delivered.requireAll(t, newRandom(0).Perm(100))
			require.False(t, delivered.isUnverified, "cursor type %d, page size %d", cursorType, pageSize)
		}
	}
}

// walkAcrossCancellingShifts reads three pages of 3 rows. The row at index is deleted and replaced in turn, before
// the requests with requestNumbers.
func walkAcrossCancellingShifts(t *testing.T, index int, requestNumbers ...int) *Page {
	t.Helper()
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.CursorType, listed.capabilities.FixedPageSize, listed.capabilities.MaxPageSize = source.CursorPageNumber, true, 3
	listed.capabilities.OrdersTiesByID = true
	for id := 1; id <= 9; id++ {
		listed.rows = append(listed.rows, formatTimedRow(id, id))
	}
	requestCount := 0
	listed.beforeRequest = func() { // The requests are for the pages 1, 2, 1, 2, 3, 2 and 3.
		requestCount++
		switch slices.Index(requestNumbers, requestCount) % 2 {
		case 0:
			listed.rows = slices.Delete(listed.rows, index, index+1)
		case 1:
			listed.rows = slices.Insert(listed.rows, index, formatTimedRow(99, index+1))
		}
	}
	return requirePage(t, newSequentialEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest})
}

// newSequentialEngine returns an engine that sends listed one request at a time.
func newSequentialEngine(t *testing.T, listed *listSource) *Engine {
	t.Helper()
	settings := &config.Source{Name: "a", Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 1}}
	bound := &Source{Name: "a", Connector: listed, Policy: scheduler.New(settings, source.Environment{FleetSize: 1, Timeout: testTimeout}, testMetrics)}
	return newEngineOf(t, []*Source{bound}, 512<<20)
}

// The last source has no slot, so its token holds neither its cursor nor its last id.
func TestChangeBeforeThePositionOfASourceWithoutASlot(t *testing.T) {
	const consumedCount, sourceCount = 11, 20
	resumeAfter := func(t *testing.T, change func(changed *testSource)) (before, after []string, rows []api.Row) {
		t.Helper()
		sources := newTestSources(sourceCount, 40, func(_ int, created *testSource) {
			created.capabilities.CursorType = source.CursorKeyset
			created.setCursorBytes(400)
		})
		node, changed := newTestEngine(t, sources), sources[sourceCount-2]
		bookmark, before := bookmarkAfter(t, node, consumedCount*sourceCount), changed.listRowNames()
		require.False(t, getHintCursor(t, requireOpened(t, node, bookmark), sourceCount-2).Valid)
		changed.update(func() { change(changed) })
		return before, changed.listRowNames(), slices.DeleteFunc(requireRows(t, node, bookmark), func(row api.Row) bool { return row.Source != changed.name })
	}
	runOnFakeClock(t, "anchor deleted", func(t *testing.T) {
		before, _, rows := resumeAfter(t, func(changed *testSource) { changed.rows = slices.Delete(changed.rows, consumedCount-1, consumedCount) })
		require.Equal(t, before[consumedCount:], listRowNames(rows))
		require.Empty(t, selectRows(rows, isMarked))
	})
	for deletedCount := range 3 {
		runOnFakeClock(t, fmt.Sprintf("unread row moved back, %d deleted", deletedCount), func(t *testing.T) {
			before, after, rows := resumeAfter(t, func(changed *testSource) {
				changed.rows = slices.Concat([]testRow{{key: 1}}, changed.rows[deletedCount:30], changed.rows[31:])
			})
			requireEachRowOnce(t, after, rows, before[:consumedCount]...)
			require.Len(t, selectRows(rows, isMarked), consumedCount+1-deletedCount)
		})
	}
}

func TestCycleOfAnOrderlessSourceAmongSixtyRepeatsNoRow(t *testing.T) { checkCycleAmongSixty(t, false) }

func checkCycleAmongSixty(t *testing.T, hasFixedPages bool) {
	sources := newOrderlessSources(60, 150, source.CursorOpaque)
	sources[1].intercept, sources[1].capabilities.FixedPageSize = goBackAt(40, 140), hasFixedPages
	rows, _, err := readUntilError(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"}, faultyName)
	requireSourceFailure(t, err, faultyName, api.SourceCursorLoop)
	var delivered deliveries
	for _, row := range rows {
		delivered.addRow(row)
	}
	delivered.requireAll(t, nil)
}

// A token of format 1 has such a cursor, which lies directly after the anchor.
func TestDeletionBeforeADirectCursorHidesNoRow(t *testing.T) {
	resumeAfterDeletion := func(t *testing.T, hidesOffsets bool, consumedCount, start, end int) {
		t.Helper()
		sources := newOrderlessSources(1, consumedCount+20, source.CursorOpaque)
		node, changed := newTestEngine(t, sources), sources[0]
		changed.hidesOffsets = hidesOffsets
		bookmark, names := replaceCursor(t, node, bookmarkAfter(t, node, consumedCount), changed, consumedCount, 0), changed.listRowNames()
		changed.update(func() { changed.rows = slices.Delete(changed.rows, start, end) })
		requireEachRowOnce(t, names[consumedCount:], requireRows(t, node, bookmark), names[:consumedCount]...)
	}
	for _, hidesOffsets := range []bool{true, false} {
		for _, deleted := range [][2]int{{0, 0}, {0, 1}, {0, 30}, {49, 50}} {
			resumeAfterDeletion(t, hidesOffsets, 50, deleted[0], deleted[1])
		}
	}
	t.Run("deeper than 128 replies", func(t *testing.T) {
		resumeAfterDeletion(t, true, 1500, 0, 1)
	})
}

// The replies equal those after a move of all consumed rows past the successor, which must then come.
func TestEditedSuccessorFarBeforeThePositionIsDelivered(t *testing.T) {
	const consumedCount = 1501
	sources := newOrderlessSources(2, 1600, source.CursorOpaque)
	changed := sources[0]
	changed.hidesOffsets, changed.capabilities.MaxPageSize = true, 100
	node := newTestEngine(t, sources)
	bookmark, names := bookmarkAfterTurns(t, node, consumedCount, len(sources)), changed.listRowNames()
	changed.update(func() {
		changed.rows = slices.Concat(changed.rows[consumedCount:][:1], changed.rows[:consumedCount], changed.rows[consumedCount+1:])
	})
	requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount:], names[:consumedCount]...)
}
