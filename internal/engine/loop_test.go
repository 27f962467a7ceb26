package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/runahead"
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
	if testing.Short() {
		endSeed = *firstSeed + *seedCount/40
	}
	for seed := *firstSeed; seed < endSeed; seed++ {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { checkRandomCycle(t, seed) })
	}
}

func checkRandomCycle(t *testing.T, seed uint64) {
	random := newRandom(seed)
	rowCount := pick(random, 60, 60, 300, 300, 1200)
	sources := newTestSources(2+random.IntN(2), rowCount, func(index int, created *testSource) {
		makeIDsDistinct(int(seed%1000)+index, created)
		capabilities := &created.capabilities
		capabilities.MaxPageSize, capabilities.FixedPageSize = pick(random, 5, 10, 25, 100, 1000), random.IntN(5) == 0
		capabilities.OrderedByID, created.mintsCursors = random.IntN(5) == 0, random.IntN(2) == 0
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
	if distance > 4*faulty.capabilities.MaxPageSize {
		// A replay may be needed, and that fails if the position lies behind the row at which the source leads back.
		fault = goBackAt(end-distance, end)
	}
	faulty.update(func() { faulty.intercept = fault })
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

func TestCursorThatLeadsBackOnceRepeatsNoRow(t *testing.T) {
	// A source's turns end after 1, 11, 21 and so on rows. With pages of 10 rows, this one is beyond a lap and beyond
	// the replay that confirms an anchor.
	const rowCount = 701
	// Sixty sources leave a token no room for more than the anchor's history.
	for sourceCount, distances := range map[int][]int{2: {1, 5, 30, 700, rowCount}, 60: {1, 5, 10, 20, rowCount}} {
		runOnFakeClock(t, fmt.Sprintf("%d sources", sourceCount), func(t *testing.T) {
			sources := newTestSources(sourceCount, rowCount+30, func(index int, created *testSource) {
				makeIDsDistinct(index, created)
				created.capabilities.MaxPageSize = 10
			})
			node := newTestEngine(t, sources)
			bookmark := bookmarkAfter(t, node, (rowCount-10)*sourceCount)
			bookmark.PageSize = new(10 * sourceCount)
			bookmark = api.SearchRequest{PageToken: requirePage(t, node, bookmark).NextPageToken}
			expected := requireWalk(t, node, bookmark)
			for _, distance := range distances {
				opened := requireOpened(t, node, bookmark)
				position := &opened.token.State.Sources[0].Position
				position.Cursor, position.Skip = sources[0].encodeCursor(testStream{rows: sources[0].rows}, rowCount-distance, 0), 0
				text, err := opened.seal(opened.token.State)
				require.NoError(t, err)
				require.Equal(t, expected, requireWalk(t, node, api.SearchRequest{PageToken: text}), "%d rows back", distance)
			}
		})
	}
}

func TestSourceThatRestartsOnAnOldCursorIsReplayed(t *testing.T) {
	for _, rowCount := range []int{900, 903} { // The second position is inside a reply.
		sources := newTestSources(1, 1000, func(_ int, created *testSource) {
			created.capabilities.MaxPageSize, created.capabilities.FixedPageSize = 10, true
		})
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, rowCount)
		expected := requireWalk(t, node, bookmark)
		staleCursor := requireOpened(t, node, bookmark).token.State.Sources[0].Position.Cursor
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

func TestWalkContinuesWhenTheRunAheadGuardChanges(t *testing.T) {
	sources := newTestSources(1, 4000, setPageSize(10, source.CursorOpaque))
	plain, guarded := newTestEngine(t, sources), newTestEngine(t, sources)
	wrapped, err := runahead.Wrap(sources[0])
	require.NoError(t, err)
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

// TestAnchorThatMovedAloneHidesNoRow moves the last row consumed, as an edit does in a source that is sorted by the
// time of the last change.
func TestAnchorThatMovedAloneHidesNoRow(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, newIndex := range []int{0, 50, 101, 103} {
			runOnFakeClock(t, fmt.Sprintf("cursor type %d, to index %d", cursorType, newIndex), func(t *testing.T) {
				sources := newTestSources(1, 200, setPageSize(100, cursorType))
				node, edited := newTestEngine(t, sources), sources[0]
				bookmark := bookmarkAfter(t, node, 100)
				expected := requireWalk(t, node, bookmark)
				edited.update(func() {
					anchor := edited.rows[99]
					anchor.id, anchor.key = anchor.key, edited.rows[newIndex].key-1
					edited.rows = slices.Insert(slices.Delete(edited.rows, 99, 100), min(newIndex, max(newIndex-1, 99)), anchor)
				})
				names, _, err := walkUntilError(t, node, bookmark)
				if cursorType == source.CursorOffset {
					requireSourceFailure(t, err, edited.name, api.SourceChanged)
					require.Empty(t, names)
					return
				}
				require.NoError(t, err)
				require.Equal(t, expected, slices.DeleteFunc(names, func(name string) bool { return name == "source-000/1000" }))
			})
		}
	}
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
