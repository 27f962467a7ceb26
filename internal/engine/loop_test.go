package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// makeIDsDistinct gives each source its own ids, so that their hashes are independent.
func makeIDsDistinct(index int, created *testSource) {
	for row := range created.rows {
		created.rows[row].key += index * 1_000_000
	}
}

// leadBackAt returns a fault whose reply with the row before index end has a cursor that lies distance rows before
// the reply's own end. Unlike goBackAt it serves every row that was asked for.
func leadBackAt(end, distance int) func(*testReply) error {
	return func(reply *testReply) error {
		if reply.start < end && reply.end >= end {
			reply.next = max(reply.end-distance, 0)
		}
		return nil
	}
}

// TestRandomCycleRepeatsNoRow draws cycles that start anywhere, whatever the replies' bounds. The walk delivers no row
// twice, and is whole once the source is repaired.
func TestRandomCycleRepeatsNoRow(t *testing.T) {
	endSeed := *firstSeed + *seedCount/2
	for seed := *firstSeed; seed < endSeed; seed++ {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { checkRandomCycle(t, seed) })
	}
	// These sources lead back from just before the position, or send too few repeated rows for the history.
	for _, seed := range []uint64{861, 31796, 35837, 36208, 700457, 902267, 902388, 904738, 2202777, 42004313, 42006343, 43002751, 43008528, 45006996, 71001057, 74000141, 94000101, 8810313, 9920029, 5105842, 9017338} {
		runOnFakeClock(t, fmt.Sprintf("known seed %d", seed), func(t *testing.T) { checkRandomCycle(t, seed) })
	}
}

// The second cursor leads to rows before the reply of the first, so the two replies share no row.
func TestTwoBackwardCursorsWithoutASharedRowRepeatNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRandomCycle(t, 6200761) })
}

// TestRandomCycleWithEmptyRepliesIsRefused puts empty replies into the cycle, in sources of every class.
func TestRandomCycleWithEmptyRepliesIsRefused(t *testing.T) {
	runRandomCases(t, 5, checkCycleWithEmptyReplies, 82001142, 7720421)
}

func checkCycleWithEmptyReplies(t *testing.T, random *rand.Rand) {
	checkRandomCycleOf(t, random.Uint64(), cycleTraits{
		timePushdown: pick(random, query.PushdownNone, query.PushdownNone, query.PushdownExact), emptyReplyCount: pick(random, 0, 1, 1, 2, 3, 9, 20),
	})
}

// The cycle leads back by one row, which follows more empty replies than one page reads.
func TestCursorFromACycleOfManyEmptyRepliesContinuesAfterARepair(t *testing.T) {
	runFailingSeed(t, "too many consecutive replies held no new row", checkCycleWithEmptyReplies, 9016273)
}

type cycleTraits struct {
	timePushdown    query.Pushdown
	emptyReplyCount int
	// canPassLongCycle lets a reply reach beyond the end of a long cycle, so that no replay leads to the position.
	canPassLongCycle bool
}

// The cycle is longer than the history, so the rows that it hides look deleted.
func TestLongCycleBeforeThePositionRepeatsNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRandomCycleOf(t, 75, cycleTraits{canPassLongCycle: true}) })
}

func TestRandomLongCycleBeforeThePositionRepeatsNoRow(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		checkRandomCycleOf(t, random.Uint64(), cycleTraits{canPassLongCycle: true})
	}, 7710298, 7730118, 8813739, 9009981)
}

// The history holds a few rows with 60 sources, and 2,000 with one. The repaired source must complete the walk.
func TestRandomCycleBeyondTheHistoryRepeatsNoRow(t *testing.T) {
	runRandomCases(t, 40, func(t *testing.T, random *rand.Rand) {
		sourceCount, rowCount, maxPageSize := 1, 6000, pick(random, 30, 100, 1000)
		if random.IntN(3) == 0 {
			sourceCount, rowCount, maxPageSize = 60, 130, pick(random, 3, 11, 25, 100)
		}
		sources := newOrderlessSources(sourceCount, rowCount, source.CursorOpaque)
		faulty := sources[0]
		faulty.capabilities.MaxPageSize, faulty.mintsCursors, faulty.hidesOffsets = maxPageSize, random.IntN(2) == 0, random.IntN(2) == 0
		end := rowCount/2 + random.IntN(rowCount/3)
		start := random.IntN(end - rowCount/3)
		faulty.intercept = pick(random, goBackAt(start, end), leadBackAt(end, end-start))
		t.Logf("%d sources, pages of %d, from row %d to row %d", sourceCount, maxPageSize, end, start)
		node := newTestEngine(t, sources)
		rows, request, err := readUntilError(t, node, api.SearchRequest{Query: pick(random, "*", "zebra"), PageSize: new(pick(random, 50, 137, 1000))}, faulty.name)
		if err != nil {
			requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
			faulty.update(func() { faulty.intercept = nil })
			rows = append(rows, requireRows(t, node, request)...)
		}
		names := selectRows(rows, func(row api.Row) bool { return row.Source == faulty.name })
		require.True(t, slices.Equal(faulty.listRowNames(), names), "%d rows, %d of them marked", len(names), len(selectRows(rows, isMarked)))
	}, 605, 641, 714, 2200171, 2200177, 310008207, 6660093, 9000206, 9001767, 9002345, 9002962, 9003273, 9003900)
}

func checkRandomCycle(t *testing.T, seed uint64) { checkRandomCycleOf(t, seed, cycleTraits{}) }

func checkRandomCycleOf(t *testing.T, seed uint64, traits cycleTraits) {
	random := newRandom(seed)
	rowCount := pick(random, 60, 60, 300, 300, 1200)
	sources := newTestSources(2+random.IntN(2), rowCount, func(index int, created *testSource) {
		makeIDsDistinct(int(seed%1000)+index, created)
		capabilities := &created.capabilities
		capabilities.MaxPageSize, capabilities.FixedPageSize = pick(random, 5, 10, 25, 100, 1000), random.IntN(5) == 0
		if seed%7 == 0 {
			capabilities.CursorType, capabilities.OpaqueRowCursors = source.CursorKeyset, true
		}
		created.setOrderedByID(random.IntN(5) == 0)
		if traits.timePushdown != query.PushdownNone {
			created.setTimePushdown(traits.timePushdown)
		}
		created.mintsCursors = random.IntN(2) == 0
		created.setPushdown(pick(random, query.PushdownExact, query.PushdownNone))
		matchRate, step := pick(random, 1, 0.5, 0.1), pick(random, 0, time.Second)
		for row := range created.rows {
			created.rows[row].isMatch, created.rows[row].time = random.Float64() < matchRate, baseTime.Add(time.Duration(row)*step)
		}
		if random.IntN(5) == 0 {
			created.shorten = func(start, rowCount int) int { return 1 + (start*7+rowCount*13)%rowCount }
		}
	})
	node, faulty := newTestEngine(t, sources), sources[1]
	request := api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest)}
	expected := mergeReference(sources, requireOpened(t, node, request).token.Plan)

	end := 1 + random.IntN(max(len(faulty.listRows(true))-1, 1))
	distance := 1 + random.IntN(end)>>random.IntN(8)
	fault := pick(random, goBackAt(end-distance, end), leadBackAt(end, distance))
	if distance > 4*faulty.capabilities.MaxPageSize && !traits.canPassLongCycle {
		fault = goBackAt(end-distance, end)
	}
	faulty.update(func() {
		faulty.intercept, faulty.emptyReplies = fault, map[int]int{end - distance: traits.emptyReplyCount}
	})
	pageSizes := pick(random, mixedPageSizes, []int{7}, []int{50})
	request.AllowIncomplete = random.IntN(4) == 0
	// Half of the sources are repaired before the walk has been refused, perhaps with the bad cursor in its token.
	repairChance := pick(random, 0, 0.2)
	var names []string
	for pageCount := 0; request.Query != "" || request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, maxTestPages/10, "walk did not end")
		request.PageSize = new(pick(random, pageSizes...))
		page, err := search(t, node, request)
		if err != nil {
			require.NotNil(t, faulty.intercept, "%v", err)
			requireSourceFailure(t, err, faultyName, api.SourceCursorLoop)
		} else {
			names = append(names, listRowNames(page.Rows)...)
			request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: request.AllowIncomplete}
			require.LessOrEqual(t, len(names), len(expected))
			require.True(t, page.Complete || faulty.intercept != nil, "%v", page.UnavailableSources)
		}
		if err != nil || page.StopReason == api.StopUnavailable || random.Float64() < repairChance {
			time.Sleep(time.Minute)
			faulty.update(func() { faulty.intercept = nil })
		}
	}
	if request.AllowIncomplete {
		expected, names = slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(names))
	}
	require.Equal(t, expected, names)
}

func requireOpened(t *testing.T, node *Engine, request api.SearchRequest) *openedWalk {
	t.Helper()
	opened, err := node.openWalk(Caller{}, &request)
	require.NoError(t, err)
	return opened
}

// bookmarkAfterTurns returns the bookmark at which each of sourceCount sources has a cursor after rowCount rows. That
// must be the end of a turn.
func bookmarkAfterTurns(t *testing.T, node *Engine, rowCount, sourceCount int) api.SearchRequest {
	t.Helper()
	bookmark := bookmarkAfter(t, node, (rowCount-20)*sourceCount)
	for range 2 {
		bookmark.PageSize = new(10 * sourceCount)
		bookmark = api.SearchRequest{PageToken: requirePage(t, node, bookmark).NextPageToken}
	}
	return bookmark
}

// replaceCursor returns bookmark with the cursor of first, its first source, at index and skip rows after it.
func replaceCursor(t *testing.T, node *Engine, bookmark api.SearchRequest, first *testSource, index int, skip int64) api.SearchRequest {
	t.Helper()
	opened := requireOpened(t, node, bookmark)
	setHint(t, opened, 0, iterator.CursorState{Cursor: first.encodeCursor(testStream{rows: first.rows}, index, 0), Skip: skip})
	text, err := opened.seal(opened.token.State)
	require.NoError(t, err)
	return api.SearchRequest{PageToken: text}
}

func TestCursorThatLeadsBackOnceRepeatsNoRow(t *testing.T) {
	for _, distance := range []int{1, 5, 30} {
		sources := newTestSources(1, 300, func(int, *testSource) {})
		node := newTestEngine(t, sources)
		expected := requireWalk(t, node, api.SearchRequest{Query: "*"})
		sources[0].update(func() { sources[0].intercept = goBackAt(100-distance, 100) })
		bookmark := bookmarkAfter(t, node, 100)
		sources[0].update(func() { sources[0].intercept = nil })
		require.Equal(t, expected[100:], requireWalk(t, node, bookmark))
	}
}

func TestStoredCursorThatLeadsBackIsRepairedAtAnyDepth(t *testing.T) {
	const rowCount = 701 // A source's turns end after 1, 11, 21 and so on rows.
	distances := []int{1, 5, 10, 20, 30, 699, rowCount - 1}
	for _, current := range []struct {
		sourceCount  int
		scramblesIDs bool
	}{{2, false}, {2, true}, {60, false}, {60, true}} {
		sourceCount := current.sourceCount
		runOnFakeClock(t, fmt.Sprintf("%+v", current), func(t *testing.T) {
			sources := newTestSources(sourceCount, rowCount+30, func(index int, created *testSource) {
				makeIDsDistinct(index, created)
				created.capabilities.MaxPageSize, created.scramblesIDs = 11, current.scramblesIDs
			})
			node := newTestEngine(t, sources)
			bookmark := bookmarkAfterTurns(t, node, rowCount, sourceCount)
			expected := requireWalk(t, node, bookmark)
			for _, distance := range distances {
				stored := replaceCursor(t, node, bookmark, sources[0], rowCount-1-distance, 1)
				require.Equal(t, expected, requireWalk(t, node, stored), "%d rows back", distance)
			}
		})
	}
}

func TestAnchorIsFoundWithAShortHistory(t *testing.T) {
	sources := newTestSources(60, 120, makeIDsDistinct)
	node, first := newTestEngine(t, sources), sources[0]
	bookmark := bookmarkAfterTurns(t, node, 51, len(sources))
	expected := requireWalk(t, node, bookmark)
	stored := replaceCursor(t, node, bookmark, first, 50-3, 1)
	require.Equal(t, expected, requireWalk(t, node, stored))
	// A cursor that is really an offset leads back in the same way after three rows were inserted.
	first.update(func() { first.rows = slices.Insert(first.rows, 0, testRow{key: 1}, testRow{key: 2}, testRow{key: 3}) })
	require.Equal(t, expected, requireWalk(t, node, stored))
}

func TestCursorThatLeadsBackInsideAReplyKeepsTheOrder(t *testing.T) {
	sources := newTestSources(2, 500, func(index int, created *testSource) {
		makeIDsDistinct(index, created)
		created.setPushdown(query.PushdownNone)
	})
	node := newTestEngine(t, sources)
	bookmark := api.SearchRequest{PageToken: requirePage(t, node, api.SearchRequest{Query: matchQuery, PageSize: new(62)}).NextPageToken}
	rowCount := int(requireOpened(t, node, bookmark).token.State.Sources[0].RowCount)
	require.Equal(t, requireWalk(t, node, bookmark), requireWalk(t, node, replaceCursor(t, node, bookmark, sources[0], rowCount-2-7, 2)))
}

func TestCursorInsideAReplyThatLeadsFarBackIsReplayed(t *testing.T) {
	sources := newTestSources(1, 1600, func(int, *testSource) {})
	node := newTestEngine(t, sources)
	bookmark := bookmarkAfter(t, node, 1500)
	for _, index := range []int{200, 475} { // From the second, the anchor is just beyond the reach of the search.
		require.Equal(t, requireWalk(t, node, bookmark), requireWalk(t, node, replaceCursor(t, node, bookmark, sources[0], index, 3)))
	}
}

func TestIncompleteWalkKeepsTheCursorBeforeALoop(t *testing.T) {
	runOnFakeClock(t, "newest", func(t *testing.T) {
		sources := newTestSources(30, 300, makeIDsDistinct) // The history is shorter than the cycle.
		node, request := newTestEngine(t, sources), api.SearchRequest{Query: "*", Order: api.OrderNewest, AllowIncomplete: true}
		expected := requireWalk(t, node, request)
		sources[1].update(func() { sources[1].intercept = goBackAt(20, 220) })
		var names []string
		for stopReason := api.StopPageFull; stopReason != api.StopUnavailable; {
			page := requirePage(t, node, request)
			names, stopReason = append(names, listRowNames(page.Rows)...), page.StopReason
			request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: true}
			require.Less(t, len(names), len(expected))
		}
		sources[1].update(func() { sources[1].intercept = nil })
		time.Sleep(time.Minute)
		require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(append(names, requireWalk(t, node, request)...))))
	})
}

func TestLapOfLargeFixedPagesIsReadWhole(t *testing.T) {
	sources := newTestSources(1, 60, func(_ int, created *testSource) {
		created.capabilities.MaxPageSize, created.capabilities.FixedPageSize = 20, true
	})
	node := newTestEngine(t, sources)
	bookmark := bookmarkAfter(t, node, 40)
	expected := requireWalk(t, node, bookmark)
	for index := 20; index < 40; index++ { // The engine keeps only the first rows of this page.
		sources[0].rows[index].padding = 900_000
	}
	require.Equal(t, expected, requireWalk(t, node, replaceCursor(t, node, bookmark, sources[0], 22, 0)))
}

func TestSourceThatRestartsOnAnOldCursorIsReplayed(t *testing.T) {
	for _, rowCount := range []int{900, 903} { // The second position is inside a reply.
		sources := newTestSources(1, 1000, func(_ int, created *testSource) {
			created.capabilities.MaxPageSize, created.capabilities.FixedPageSize = 10, true
		})
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, rowCount)
		expected := requireWalk(t, node, bookmark)
		staleCursor := getHintCursor(t, requireOpened(t, node, bookmark), 0)
		sources[0].update(func() {
			sources[0].mintsCursors = true
			sources[0].intercept = func(reply *testReply) error {
				if reply.request.Cursor == staleCursor {
					reply.start, reply.end, reply.next = 0, reply.end-reply.start, reply.end-reply.start
				}
				return nil
			}
		})
		require.Equal(t, api.StopRecovering, requirePage(t, node, bookmark).StopReason)
		require.Equal(t, expected, requireWalk(t, node, bookmark))
	}
}

// runAheadSource is a source with loop_guard: run_ahead.
type runAheadSource struct{ *testSource }

func (s runAheadSource) Capabilities() source.Capabilities {
	capabilities := s.testSource.Capabilities()
	capabilities.RequestsRunAhead = true
	return capabilities
}

func TestWalkContinuesWhenTheRunAheadGuardChanges(t *testing.T) {
	sources := newTestSources(1, 4000, setPageSize(10, source.CursorOpaque))
	plain, guarded := newTestEngine(t, sources), newTestEngine(t, sources)
	wrapped := runAheadSource{sources[0]}
	guarded.sources[0].Connector, guarded.sources[0].capabilities = wrapped, wrapped.Capabilities()
	expected := requireWalk(t, plain, api.SearchRequest{Query: "*"})
	require.Equal(t, expected[100:], requireWalk(t, guarded, bookmarkAfter(t, plain, 100)))

	sources[0].update(func() { sources[0].intercept = goBackAt(100, 3500) })
	names, request, err := walkUntilError(t, guarded, api.SearchRequest{Query: "*"})
	requireSourceFailure(t, err, sources[0].name, api.SourceCursorLoop)
	require.Greater(t, len(names), 3000, "the position is too deep for the guard to be rebuilt")
	sources[0].update(func() { sources[0].intercept = nil })
	require.Equal(t, expected, append(names, requireWalk(t, plain, request)...))
}

// With this many sources the token keeps 12 bits of each hash, so chance matches are frequent.
func TestChanceMatchesOfShortHashesStallNoWalk(t *testing.T) {
	sources := newTestSources(68, 1200, func(index int, created *testSource) {
		created.shorten = func(_, rowCount int) int { return min(rowCount, 10) }
		for row := range created.rows {
			created.rows[row].key += index * 100_000
		}
	})
	names := requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "*", PageSize: new(500)})
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), 68*1200)
	require.Len(t, names, 68*1200)
}

func TestCursorTwoRepliesBackIsRepairedWithShortHashes(t *testing.T) {
	sources := newTestSources(60, 300, func(_ int, created *testSource) {
		created.capabilities.MaxPageSize, created.capabilities.FixedPageSize = 10, true
		created.setCursorBytes(30) // The token then has no room for hashes of 32 bits.
	})
	node := newTestEngine(t, sources)
	expected := requireWalk(t, node, api.SearchRequest{Query: "*", PageSize: new(1000)})
	sources[1].update(func() { sources[1].intercept = goBackAt(260, 280) })
	names, request, err := walkUntilError(t, node, api.SearchRequest{Query: "*", PageSize: new(10)})
	requireSourceFailure(t, err, faultyName, api.SourceCursorLoop)
	sources[1].update(func() { sources[1].intercept = nil })
	require.Equal(t, expected, append(names, requireWalk(t, node, request)...))
}

// Each lap has one reply with a row, and empty replies whose cursors are new.
func TestCycleWithEmptyRepliesIsRefused(t *testing.T) {
	for _, pushdown := range []query.Pushdown{query.PushdownNone, query.PushdownExact} {
		for emptyReplyCount := 1; emptyReplyCount <= 6; emptyReplyCount++ {
			runOnFakeClock(t, fmt.Sprintf("pushdown %s, %d empty replies", pushdown, emptyReplyCount), func(t *testing.T) {
				faulty := newTestSource(faultyName, 30, matchAll)
				faulty.setTimePushdown(pushdown)
				faulty.mintsCursors, faulty.emptyReplies = true, map[int]int{}
				faulty.intercept = func(reply *testReply) error {
					if reply.end > 0 { // The stream of the rows without a time is empty.
						faulty.emptyReplies[1] = emptyReplyCount
						reply.start, reply.end, reply.next = 0, 1, 1
					}
					return nil
				}
				names, _, err := walkUntilError(t, newTestEngine(t, []*testSource{faulty}), api.SearchRequest{Query: "*", PageSize: new(1)})
				requireSourceFailure(t, err, faultyName, api.SourceCursorLoop)
				require.Equal(t, faulty.listRowNames()[:1], names)
			})
		}
	}
}

func TestCursorToTheFirstRowOfAnOrderlessSourceRepeatsNoRow(t *testing.T) {
	for _, shape := range []struct{ sourceCount, rowCount int }{{1, 3000}, {60, 130}, {72, 130}} {
		runOnFakeClock(t, fmt.Sprintf("%+v", shape), func(t *testing.T) {
			sources := newOrderlessSources(shape.sourceCount, shape.rowCount+50, source.CursorOpaque)
			node, faulty := newTestEngine(t, sources), sources[0]
			faulty.intercept = goBackAt(0, shape.rowCount)
			rows, _, err := readUntilError(t, node, api.SearchRequest{Query: "*", PageSize: new(200)}, faulty.name)
			requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
			names := selectRows(rows, func(row api.Row) bool { return row.Source == faulty.name })
			require.LessOrEqual(t, len(names), shape.rowCount)
			require.Equal(t, faulty.listRowNames()[:len(names)], names)
		})
	}
}

func TestDeepWalkWithTheRunAheadGuardContinuesAfterARepair(t *testing.T) {
	runRandomCases(t, 200, func(t *testing.T, random *rand.Rand) {
		const maxPageSize = 10
		faulty := newOrderlessSources(1, pick(random, 4000, 9000), source.CursorOpaque)[0]
		faulty.capabilities.MaxPageSize, faulty.capabilities.FixedPageSize = maxPageSize, random.IntN(4) == 0
		faulty.scramblesIDs, faulty.mintsCursors = random.IntN(2) == 0, random.IntN(2) == 0
		node := newEngineOf(t, []*Source{newEngineSource(faulty.name, runAheadSource{faulty}, false)}, 512<<20)
		end, pageSize := 3000+random.IntN(900), pick(random, 50, 1000)
		faulty.intercept = goBackAt(pick(random, 100, random.IntN(end), end-300), end)
		names, request, err := walkUntilError(t, node, api.SearchRequest{Query: "*", PageSize: &pageSize})
		requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
		earlierCount, _ := sumSourceLoad([]*testSource{faulty})
		_, err = search(t, node, request)
		requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
		laterCount, _ := sumSourceLoad([]*testSource{faulty})
		require.Less(t, laterCount-earlierCount, (end+10*pageSize)/(maxPageSize-1)+20, "requests of a refused page, which may read one lap")
		faulty.update(func() { faulty.intercept = nil })
		require.Equal(t, faulty.listRowNames(), append(names, requireWalk(t, node, request)...))
	})
}

func TestShortCycleOfFixedOrShortRepliesAmongSixtyRepeatsNoRow(t *testing.T) {
	for _, hasFixedPages := range []bool{true, false} {
		for _, start := range []int{50, 70, 100} {
			runOnFakeClock(t, fmt.Sprintf("fixed pages %t, to row %d", hasFixedPages, start), func(t *testing.T) {
				sources := newOrderlessSources(60, 220, source.CursorOpaque)
				faulty := sources[1]
				faulty.capabilities.FixedPageSize, faulty.mintsCursors, faulty.intercept = hasFixedPages, true, goBackAt(start, 200)
				faulty.capabilities.MaxPageSize = 50
				if !hasFixedPages {
					faulty.capabilities.MaxPageSize = 100
					faulty.shorten = func(index, rowCount int) int { return min(rowCount, 50-index%50) }
				}
				node := newTestEngine(t, sources)
				rows, request, err := readUntilError(t, node, api.SearchRequest{Query: "*", PageSize: new(200)}, faulty.name)
				requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
				faulty.update(func() { faulty.intercept = nil })
				rows = append(rows, requireRows(t, node, request)...)
				require.Equal(t, faulty.listRowNames(), selectRows(rows, func(row api.Row) bool { return row.Source == faulty.name }))
			})
		}
	}
}

func TestLongJumpOfAnOrderlessSourceRepeatsNoRow(t *testing.T) {
	for name, configure := range map[string]func(faulty *testSource){
		"deeper than 256 replies": func(*testSource) {},
		"cursors for each row": func(faulty *testSource) {
			faulty.capabilities.CursorType, faulty.capabilities.OpaqueRowCursors = source.CursorKeyset, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Run(t, "repeated rows", func(t *testing.T) {
				sources := newOrderlessSources(1, 3500, source.CursorOpaque)
				configure(sources[0])
				sources[0].intercept = goBackAt(100, 3333)
				names, _, _ := walkUntilError(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
				require.Zero(t, len(names)-len(slices.Compact(slices.Sorted(slices.Values(names)))), "repeated rows")
			})
		})
	}
}

// The cycle arises among consumed rows, which the ahead cursor has passed too.
func TestShortCycleAmongConsumedRowsRepeatsNoRow(t *testing.T) {
	const consumedCount = 66
	runRandomCases(t, 5, func(t *testing.T, random *rand.Rand) {
		faulty := newOrderlessSources(1, 100, source.CursorOpaque)[0]
		faulty.capabilities.MaxPageSize, faulty.capabilities.RequestsRunAhead = pick(random, 1, 1, 2, 3, 11), random.IntN(2) == 0
		node := newTestEngine(t, []*testSource{faulty})
		bookmark, cycleStart, cycleLength := bookmarkAfter(t, node, consumedCount), 40+random.IntN(20), 1+random.IntN(7)
		bookmark.PageSize = new(pick(random, 1, 3, 20))
		faulty.update(func() {
			faulty.intercept = func(reply *testReply) error {
				if reply.end >= cycleStart+cycleLength {
					reply.next = cycleStart
				}
				return nil
			}
		})
		names, request, err := walkUntilError(t, node, bookmark)
		requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
		faulty.update(func() { faulty.intercept = nil })
		require.Equal(t, faulty.listRowNames()[consumedCount:], append(names, requireWalk(t, node, request)...))
	})
}

func newLongCycleSources() []*testSource {
	sources := newOrderlessSources(1, 3000, source.CursorOpaque)
	sources[0].capabilities.MaxPageSize, sources[0].capabilities.FixedPageSize = 10, true
	return sources
}

// A lap has 260 replies, so its first repeated row may also have been moved by an edit.
func TestCycleBeyondTheLookaheadIsRefused(t *testing.T) {
	const cycleEnd = 2700
	sources := newLongCycleSources()
	faulty := sources[0]
	faulty.intercept = goBackAt(100, cycleEnd)
	rows, _, err := readUntilError(t, newTestEngine(t, sources), api.SearchRequest{Query: "*", PageSize: new(500)}, faulty.name)
	failure := requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
	require.Less(t, len(rows)-len(selectRows(rows, isMarked)), 6*cycleEnd)
	require.Less(t, len(rows), 8*cycleEnd)
	var rowOffset int
	_, err = fmt.Sscanf(failure.Detail, "the source repeats its rows in a cycle; they may have repeated from row_offset %d", &rowOffset)
	require.NoError(t, err)
	require.LessOrEqual(t, rowOffset, cycleEnd)
}
