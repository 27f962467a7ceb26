package engine

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// declaredSource is a source with the settings null_keys and read_mode.
type declaredSource struct {
	source.Connector
	nullKeys          source.NullKeys
	readsSequentially bool
}

func (s declaredSource) Capabilities() source.Capabilities {
	capabilities := s.Connector.Capabilities()
	capabilities.NullKeys, capabilities.ReadsSequentially = s.nullKeys, s.readsSequentially
	return capabilities
}

// redeclare returns a node over the sources of node, of which the one at index has these settings.
func redeclare(t *testing.T, node *Engine, index int, nullKeys source.NullKeys, readsSequentially bool) *Engine {
	var sources []*Source
	for _, bound := range node.sources {
		sources = append(sources, bound.Source)
	}
	changed := *sources[index]
	changed.Connector = declaredSource{changed.Connector, nullKeys, readsSequentially}
	sources[index] = &changed
	return newEngineOf(t, sources, 512<<20)
}

func requireUnmarkedRowsOnce(t *testing.T, rows []api.Row, rowCount int) {
	t.Helper()
	names := listRowNames(rows)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), rowCount)
	require.Len(t, names, rowCount)
	require.Empty(t, selectRows(rows, isMarked))
}

// irregularSource has rows without a readable time where no declaration allows them, or fails the probes for such rows.
type irregularSource struct {
	createEngine func(t *testing.T) *Engine
	rowCount     int
}

func listIrregularSources() map[string]irregularSource {
	wrapList := func(rowCount int, create func() *listSource) irregularSource {
		return irregularSource{func(t *testing.T) *Engine { return newListEngine(t, create()) }, rowCount}
	}
	limitOffsets := func(tailLength, status int) irregularSource {
		return irregularSource{func(t *testing.T) *Engine {
			return newOffsetLimitedEngine(t, tailLength, network.ClassifyStatus(status, nil), math.MaxInt64)
		}, 60}
	}
	return map[string]irregularSource{
		"inexact ranges omit a row": wrapList(60, func() *listSource { return newOmittingSource(query.PushdownInexact, 40) }),
		"exact ranges omit a row after a leading one": wrapList(60, func() *listSource {
			return newOmittingSource(query.PushdownExact, 0, 40)
		}),
		"rows at both ends": wrapList(60, func() *listSource {
			listed := newOmittingSource(query.PushdownExact, 0, 1, 2, 58, 59)
			listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = 7, true
			return listed
		}),
		"an unreadable tie after leading rows": wrapList(32, func() *listSource {
			listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
			listed.capabilities.OrdersTiesByID, listed.capabilities.CursorType, listed.capabilities.MaxPageSize = true, source.CursorOffset, 10
			for id := range 30 {
				listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, 10+id))
			}
			listed.rows = append(listed.rows, `{"id":"1","time":"n/a"}`, formatTimedRow(2, 2))
			return listed
		}),
		"an unreadable time among others": {func(t *testing.T) *Engine {
			return newModelFederation(t, []*modelSource{newUnreadableTimeSource(5, func(id int) bool { return id == 3 })}).node
		}, 5},
		"a time that ranges omit": {func(t *testing.T) *Engine {
			model := newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
			model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
			return newModelFederation(t, []*modelSource{model}).node
		}, 4},
		"last in both orders, after 10 replies": {func(t *testing.T) *Engine {
			return newUndeclaredTailEngine(t, newUndeclaredTailSource(source.CursorOpaque, 3, 2))
		}, 60},
		"last in both orders, beyond a limit on offsets": limitOffsets(2, http.StatusBadRequest),
		"unavailable for high offsets":                   limitOffsets(0, http.StatusServiceUnavailable),
	}
}

// readUntilRefusal returns the rows up to the end or to the first refusal, and the refused request.
func readUntilRefusal(t *testing.T, node *Engine, request api.SearchRequest) (rows []api.Row, _ api.SearchRequest, _ error) {
	for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, maxTestPages)
		page, err := search(t, node, request)
		if err != nil {
			return rows, request, err
		}
		rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
	}
	return rows, request, nil
}

func TestUndeclaredSourceIsReadByItsCursorsAndLosesNoRow(t *testing.T) {
	for name, irregular := range listIrregularSources() {
		for _, order := range allOrders {
			runOnFakeClock(t, name+","+string(order), func(t *testing.T) {
				node := redeclare(t, irregular.createEngine(t), 0, source.NullKeysUndeclared, false)
				rows, _, err := readUntilRefusal(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(3)})
				if strings.Contains(name, "offsets") { // No cursor leads to its last rows.
					require.ErrorContains(t, err, `source "a"`)
					return
				}
				require.NoError(t, err)
				requireUnmarkedRowsOnce(t, rows, irregular.rowCount)
			})
		}
	}
}

func TestUndeclaredSourceIsRefusedWhatNeedsRanges(t *testing.T) {
	for name, irregular := range listIrregularSources() {
		runOnFakeClock(t, name, func(t *testing.T) {
			node := redeclare(t, irregular.createEngine(t), 0, source.NullKeysUndeclared, false)
			_, err := search(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(1)})
			require.ErrorContains(t, err, "null_keys")
			first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(2)})
			second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
			require.Equal(t, api.NoPreviousNullKeys, second.NoPreviousReason)
		})
	}
	var sources []*Source
	for _, each := range newNamedSources(110, 0, makeSeekable(24)) {
		sources = append(sources, newEngineSource(each.name, declaredSource{Connector: each, nullKeys: source.NullKeysUndeclared}, false))
	}
	_, err := search(t, newEngineOf(t, sources, 512<<20), api.SearchRequest{Query: "*", Order: api.OrderNewest})
	require.ErrorContains(t, err, "null_keys")
}

func TestDeclaredSourceNeedsNoProbeAtHighOffsets(t *testing.T) {
	runOnFakeClock(t, "none", func(t *testing.T) {
		node := redeclare(t, listIrregularSources()["unavailable for high offsets"].createEngine(t), 0, source.NullKeysNone, false)
		requireUnmarkedRowsOnce(t, requireRows(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}), 60)
	})
}

// The ranges of these sources return the row, so a reply shows it.
func TestContradictionIsRefusedAndTheNamedSettingContinuesTheBookmark(t *testing.T) {
	for _, nullKeys := range []source.NullKeys{source.NullKeysNone, source.NullKeysFirst, source.NullKeysLast, source.NullKeysImplied} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
			for _, order := range allOrders {
				for rowIndex := 20; rowIndex < 30; rowIndex++ {
					runOnFakeClock(t, fmt.Sprint(nullKeys, ",", cursorType, ",", order, ",", rowIndex), func(t *testing.T) {
						model := newUnreadableTimeSource(60, func(id int) bool { return id == rowIndex })
						model.capabilities.CursorType, model.capabilities.MaxPageSize = cursorType, 7
						model.capabilities.FixedPageSize = cursorType == source.CursorPageNumber
						undeclared := newModelFederation(t, []*modelSource{model}).node
						request := api.SearchRequest{Query: "*", Order: order, PageSize: new(5)}
						rows, refused, err := readUntilRefusal(t, redeclare(t, undeclared, 0, nullKeys, false), request)
						if err != nil {
							requireSourceFailure(t, err, "000", api.SourceInvalidResponse)
							require.ErrorContains(t, err, "read_mode: sequential")
							rows = append(rows, requireRows(t, redeclare(t, undeclared, 0, nullKeys, true), refused)...)
						}
						requireUnmarkedRowsOnce(t, rows, 60)
					})
				}
			}
		}
	}
}

func TestImpliedDeclarationRefusesRowsThatItsRangesWouldOmit(t *testing.T) {
	listed := newOmittingSource(query.PushdownExact, 58, 59)
	listed.capabilities.MaxPageSize = 7
	node, request := newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}
	rows, refused, err := readUntilRefusal(t, redeclare(t, node, 0, source.NullKeysImplied, false), request)
	require.ErrorContains(t, err, "null_keys")
	for _, corrected := range []*Engine{redeclare(t, node, 0, source.NullKeysLast, false), redeclare(t, node, 0, source.NullKeysImplied, true)} {
		requireUnmarkedRowsOnce(t, slices.Concat(rows, requireRows(t, corrected, refused)), 60)
	}
}

// readAround returns the rows of all pages before the page of request, of that page, and of those after it.
func readAround(t *testing.T, node *Engine, request api.SearchRequest) (rows []api.Row) {
	t.Helper()
	page := requirePage(t, node, request)
	for page.NoPreviousReason == api.NoPreviousScanning {
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	}
	for require.Empty(t, page.NoPreviousReason); page.PreviousPageToken != ""; require.Empty(t, page.NoPreviousReason) {
		page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		for page.StopReason == api.StopRecovering {
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		}
		rows = slices.Concat(page.Rows, rows)
	}
	return append(rows, requireRows(t, node, request)...)
}

// A source that gains or loses all its times gives no sign of where its other rows sort. The declaration does.
func TestDeclaredRowWithoutATimeComesOnceWhenItsSourceGainsAndLosesTimes(t *testing.T) {
	states := [][]string{{}, {formatTimedRow(1, 1)}, {formatTimedRow(1, 3)}, {formatTimedRow(1, 7)}, {formatTimedRow(1, 9)}}
	for _, nullKeys := range []source.NullKeys{source.NullKeysFirst, source.NullKeysLast} {
		for caseIndex := range len(states) * len(states) * 2 * 2 {
			before, after := states[caseIndex/4%len(states)], states[caseIndex/4/len(states)]
			order := []api.Order{api.OrderOldest, api.OrderNewest}[caseIndex%2]
			request := api.SearchRequest{Query: "*", Order: order, PageSize: new(1)}
			if caseIndex/2%2 == 1 {
				request.StartTime = formatSecond(map[api.Order]int{api.OrderOldest: 3, api.OrderNewest: 9}[order])
			}
			listed := newRESTLikeSource()
			setTimedRows := func(rows []string) {
				listed.rows = slices.Concat(rows, []string{timelessRow})
				if nullKeys == source.NullKeysFirst {
					slices.Reverse(listed.rows)
				}
			}
			setTimedRows(before)
			node := redeclare(t, redeclare(t, newEngineBesideTimedRows(t, listed), 1, source.NullKeysNone, false), 0, nullKeys, false)
			page := requirePage(t, node, api.SearchRequest{PageToken: requirePage(t, node, request).NextPageToken})
			page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
			listed.update(func() { setTimedRows(after) })
			rows := readAround(t, node, api.SearchRequest{PageToken: page.NextPageToken})
			rows = slices.DeleteFunc(rows, func(row api.Row) bool { return row.ID == "1" })
			t.Logf("%s, %+v, %v, then %v", nullKeys, request, before, after)
			requireUnmarkedRowsOnce(t, rows, 5)
			require.False(t, slices.ContainsFunc(rows, func(row api.Row) bool { return row.Late }))
		}
	}
}

// contractRow is a row of TestDeclaredSources. Its second is negative if it has no time.
type contractRow struct{ sourceIndex, id, second int }

func newDeclaredListSource(t *testing.T, random *rand.Rand, sourceIndex int) (_ declaredSource, rows []contractRow) {
	nullKeys := pick(random, source.NullKeysNone, source.NullKeysFirst, source.NullKeysLast, source.NullKeysImplied)
	pushdown := pick(random, query.PushdownExact, query.PushdownInexact)
	if nullKeys == source.NullKeysImplied {
		pushdown = query.PushdownExact
	}
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: pushdown})
	capabilities := &listed.capabilities
	capabilities.OrdersTiesByID, capabilities.MaxPageSize = true, pick(random, 2, 7, 50)
	capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber)
	capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber
	capabilities.ConjunctionsOnly = pushdown == query.PushdownInexact && random.IntN(2) == 0
	nullCount, timedCount, tieCount := pick(random, 0, 1, 3, 40), pick(random, 0, 1, 10, 60), pick(random, 1, 3, 40)
	if nullKeys == source.NullKeysNone {
		nullCount = 0
	}
	for index := range nullCount + timedCount {
		row := contractRow{sourceIndex, 100 + index, (index - nullCount) / tieCount}
		switch {
		case nullKeys == source.NullKeysLast && index >= timedCount:
			row.second = math.MaxInt
		case nullKeys == source.NullKeysLast:
			row.second = index / tieCount
		case index < nullCount:
			row.second = -1
		}
		text := formatTimedRow(row.id, row.second)
		if row.second < 0 || row.second == math.MaxInt {
			text = fmt.Sprintf(`{"id":"%d"}`, row.id)
		}
		rows, listed.rows = append(rows, row), append(listed.rows, text)
	}
	t.Logf("%s, pushdown %s, cursor type %d, max_page_size %d, %d without a time, %d in ties of %d",
		nullKeys, pushdown, capabilities.CursorType, capabilities.MaxPageSize, nullCount, timedCount, tieCount)
	return declaredSource{Connector: listed, nullKeys: nullKeys}, rows
}

// TestDeclaredSources compares walks from the start, from a time and backward with a sort of all rows. It also adds
// read_mode: sequential and null_keys in the middle of a walk.
func TestDeclaredSources(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		var sources []*Source
		var sorted []contractRow
		for index := range 1 + random.IntN(3) {
			declared, rows := newDeclaredListSource(t, random, index)
			sources, sorted = append(sources, newEngineSource(string(rune('a'+index)), declared, false)), append(sorted, rows...)
		}
		slices.SortStableFunc(sorted, func(left, right contractRow) int { return cmp.Compare(left.second, right.second) })
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderOldest, api.OrderNewest), PageSize: new(pick(random, 1, 4, 25))}
		var expected []string
		for _, row := range sorted {
			expected = append(expected, fmt.Sprintf("%c/%d", 'a'+row.sourceIndex, row.id))
		}
		if len(expected) == 0 {
			return
		}
		if request.Order == api.OrderNewest {
			slices.Reverse(expected)
		}
		node := newEngineOf(t, sources, 512<<20)
		require.Equal(t, expected, requireWalk(t, node, request))
		require.ElementsMatch(t, expected, requireWalk(t, node, api.SearchRequest{Query: "*", PageSize: request.PageSize}))
		started := request
		started.StartTime = formatSecond(pick(random, -5, 0, 1, 15, 500))
		t.Logf("order %s, page size %d, start_time %s", request.Order, *request.PageSize, started.StartTime)
		require.Equal(t, expected, listRowNames(readAround(t, node, started)))

		nullKeys := sources[0].Connector.Capabilities().NullKeys
		undeclared, sequential := redeclare(t, node, 0, source.NullKeysUndeclared, false), redeclare(t, node, 0, nullKeys, true)
		request.PageSize = new(1 + random.IntN(len(expected)+1))
		for _, nodes := range [][2]*Engine{{node, node}, {node, sequential}, {undeclared, node}, {node, undeclared}} {
			first := requirePage(t, nodes[0], request)
			if first.NextPageToken == "" {
				continue
			}
			resumed := api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(6)}
			requireUnmarkedRowsOnce(t, slices.Concat(first.Rows, requireRows(t, nodes[1], resumed)), len(expected))
			if nodes[0] == node && nodes[1] == node {
				require.Equal(t, expected, listRowNames(readAround(t, node, resumed)))
			}
		}
	})
}

func TestDeclarationSavesTheProbes(t *testing.T) {
	for _, order := range allOrders {
		listed, requestCount := newOmittingSource(query.PushdownInexact), 0
		listed.capabilities.OrdersTiesByID, listed.beforeRequest = true, func() { requestCount++ }
		node := redeclare(t, newListEngine(t, listed), 0, source.NullKeysNone, false)
		require.Len(t, requireWalk(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(25)}), 60)
		require.Equal(t, 3, requestCount, order)
	}
}

func TestSequentialSearchDeliversTheRowsThatAFalseDeclarationHides(t *testing.T) {
	listed := newOmittingSource(query.PushdownInexact, 58, 59)
	listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = 7, true
	node := redeclare(t, newListEngine(t, listed), 0, source.NullKeysNone, false)
	for _, order := range allOrders {
		request := api.SearchRequest{Query: "*", Order: order, PageSize: new(5), ReadMode: api.ReadModeSequential}
		requireUnmarkedRowsOnce(t, requireRows(t, node, request), 60)
		require.Empty(t, requirePage(t, node, api.SearchRequest{PageToken: requirePage(t, node, request).NextPageToken}).PreviousPageToken)
	}
	for _, request := range []api.SearchRequest{
		{Query: "*", ReadMode: "auto"},
		{Query: "*", ReadMode: api.ReadModeSequential, Order: api.OrderOldest, StartTime: formatSecond(1)},
	} {
		_, err := search(t, node, request)
		require.ErrorContains(t, err, "read_mode")
	}
}
