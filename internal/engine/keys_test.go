package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// requireSourceOrder requires that a walk gives the rows of listed once, unmarked and in their order.
func requireSourceOrder(t *testing.T, listed *listSource, request api.SearchRequest) {
	t.Helper()
	expected := []string{}
	for _, text := range listed.rows {
		var row record.Record
		_, err := row.Parse([]byte(text))
		require.NoError(t, err)
		expected = append(expected, "a/"+string(row.ID))
	}
	if request.Order == api.OrderNewest {
		slices.Reverse(expected)
	}
	rows := requireRows(t, newListEngine(t, listed), request)
	require.Equal(t, expected, listRowNames(rows))
	require.Empty(t, selectRows(rows, isMarked))
}

// TestIrregularKeys walks unchanging sources with extreme keys, rows without a key at either end, and rows whose key is
// unreadable or left out.
func TestIrregularKeys(t *testing.T) {
	endSeed := *firstSeed + *seedCount/2
	for seed := *firstSeed; seed < endSeed; seed++ {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { checkIrregularKeys(t, seed) })
	}
	runOnFakeClock(t, "a bisection among ties in no order", func(t *testing.T) { checkIrregularKeys(t, 41001678) })
	runOnFakeClock(t, "an offset among the unreadable rows that lead a range", func(t *testing.T) { checkIrregularKeys(t, 72002375) })
}

func checkIrregularKeys(t *testing.T, seed uint64) {
	random := newRandom(seed)
	field := pick(random, pushedTimeField, query.Field{Name: "rank", Type: query.Number})
	field.Pushdown = pick(random, query.PushdownExact, query.PushdownInexact, query.PushdownNone)
	listed, request := newListSource(field), api.SearchRequest{Query: "*", PageSize: new(pick(random, 1, 3, 5, 50))}
	capabilities := &listed.capabilities
	capabilities.ConjunctionsOnly, capabilities.OrdersTiesByID = random.IntN(2) == 0, random.IntN(2) == 0
	capabilities.CursorType, capabilities.MaxPageSize = pick(random, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber), pick(random, 1, 2, 3, 7, 20, 100)
	capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber
	scale := pick(random, 1e-6, 1e-3, 0.1, 1, 1, 1e3, 1e15, 1e17, 1e18, 1e19, 1e305)
	if field.Type == query.Time {
		request.Order = pick(random, api.OrderOldest, api.OrderNewest)
	} else {
		capabilities.OrderedBy = source.Ordering{Field: field.Name, IsDescending: random.IntN(2) == 0}
	}
	values := make([]int, 2+random.IntN(80))
	for index := range values {
		values[index] = random.IntN(60) - 30
	}
	slices.Sort(values)
	for index, value := range values {
		switch {
		case field.Type == query.Time:
			listed.rows = append(listed.rows, formatTimedRow(index, value))
		case capabilities.OrderedBy.IsDescending:
			listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d","rank":%v}`, 1000-index, float64(-value)*scale))
		default:
			listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d","rank":%v}`, index, float64(value)*scale))
		}
	}
	kind := random.IntN(5)
	for index := range pick(random, 1, 2, 10) {
		keyless := fmt.Sprintf(`{"id":"keyless-%d"}`, index)
		switch {
		case kind == 0:
			listed.rows = append(listed.rows, keyless)
		case kind == 1:
			listed.rows = slices.Insert(listed.rows, index, keyless)
		case kind == 2 && field.Pushdown == query.PushdownNone: // A range would omit such a row.
			listed.rows = slices.Insert(listed.rows, 1+random.IntN(len(listed.rows)-1), keyless)
		case kind == 3 && (field.Type == query.Time || field.Pushdown == query.PushdownNone):
			listed.rows = slices.Insert(listed.rows, random.IntN(len(listed.rows)+1), fmt.Sprintf(`{"id":"unreadable-%d",%q:"n/a"}`, index, field.Name))
		}
	}
	t.Logf("kind %d, %+v", kind, capabilities)
	if field.Type == query.Time && kind < 2 {
		requireSourceOrder(t, listed.declare([]source.NullKeys{source.NullKeysLast, source.NullKeysFirst}[kind]), request)
	}
	if field.Type == query.Time && kind < 4 {
		listed.declare(source.NullKeysUndeclared)
	}
	requireSourceOrder(t, listed, request)
}

func TestRowsWithoutATimeOutliveAllOthers(t *testing.T) {
	listed := newListSource(pushedTimeField).declare(source.NullKeysLast)
	listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3), `{"id":"4"}`, `{"id":"5"}`}
	node := newListEngine(t, listed)
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)})
	listed.update(func() { listed.rows = listed.rows[3:] })
	require.Equal(t, []string{"a/4", "a/5"}, requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken}))
}

func TestRowWithoutATimeThatReplacesAllOthersIsDelivered(t *testing.T) {
	for _, field := range []query.Field{pushedTimeField, {Name: source.TimeField, Type: query.Time}} {
		for _, nullKeys := range []source.NullKeys{source.NullKeysLast, source.NullKeysUndeclared} {
			listed := newListSource(field).declare(nullKeys)
			listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
			node := newListEngine(t, listed)
			first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)})
			listed.update(func() { listed.rows = []string{`{"id":"4"}`} })
			require.Equal(t, []string{"a/4"}, listRowNames(requireRows(t, node, api.SearchRequest{PageToken: first.NextPageToken})))
		}
	}
}

// TestReplayThatShiftsOntoRowsWithoutATimeLosesNone deletes rows before the hidden offset that a recovering page has stored.
func TestReplayThatShiftsOntoRowsWithoutATimeLosesNone(t *testing.T) {
	const timedCount, rowCount = 60, 75
	listed := newListSource(pushedTimeField).declare(source.NullKeysLast)
	listed.capabilities.MaxPageSize, listed.capabilities.ConjunctionsOnly = 3, true
	for id := range rowCount {
		listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id))
		if id < timedCount {
			listed.rows[id] = formatTimedRow(id, id)
		}
	}
	node, request := newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(timedCount)}
	var delivered deliveries
	request = delivered.readPages(t, node, request, 2)
	stored := requireOpened(t, node, request)
	require.True(t, stored.token.State.Sources[0].IsStalled)
	offset, err := strconv.Atoi(getHintCursor(t, stored, 0).Value)
	require.NoError(t, err)
	listed.update(func() { listed.rows = listed.rows[timedCount-offset:] })
	delivered.readPages(t, node, request, maxTestPages)
	delivered.requireAll(t, newRandom(0).Perm(rowCount))
}

// TestUnreadableTimesThatTheSourceSelectsBy walks a source whose ranges return such a row only where it belongs.
func TestUnreadableTimesThatTheSourceSelectsBy(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		model := newModelSource(random, 200, true)
		model.capabilities.NullKeys = source.NullKeysUndeclared
		for index := range model.rows {
			model.rows[index].hidesTime = random.IntN(10) == 0
		}
		request := api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderNewest, api.OrderOldest), PageSize: new(pick(random, 7, 50))}
		var delivered deliveries
		delivered.readPages(t, newModelFederation(t, []*modelSource{model}).node, request, maxTestPages/100)
		delivered.requireAll(t, model.listUnchangedMatchIDs())
	}, 41003099)
}

// TestRowsWithoutATimeComeOnceWhileOffsetsShift inserts or deletes rows between any two requests. A shifted offset can put rows with a
// time after those that end the stream without one.
func TestRowsWithoutATimeComeOnceWhileOffsetsShift(t *testing.T) {
	runRandomCases(t, 1, walkShiftingRowsWithoutATime, 8565, 10850)
}

func walkShiftingRowsWithoutATime(t *testing.T, random *rand.Rand) {
	field := pushedTimeField
	field.Pushdown = pick(random, query.PushdownExact, query.PushdownInexact, query.PushdownNone)
	listed := newListSource(field).declare(source.NullKeysFirst)
	capabilities := &listed.capabilities
	capabilities.OrdersTiesByID = true
	capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber)
	capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber || random.IntN(3) == 0
	capabilities.MaxPageSize = pick(random, 3, 7, 20)

	// A row's rank is 1000 times its second plus its id. Second 0 stands for no time.
	ids := random.Perm(1000)
	var ranks []int
	changeRows := func(insertedCount, deletedCount int) {
		for _, id := range ids[:insertedCount] {
			ranks = append(ranks, 1000*max(random.IntN(20)-6, 0)+id)
		}
		ids = ids[insertedCount:]
		slices.Sort(ranks)
		start := random.IntN(len(ranks) - deletedCount + 1)
		ranks = slices.Delete(ranks, start, start+deletedCount)
		listed.rows = nil
		for _, rank := range ranks {
			row := fmt.Sprintf(`{"id":"%d"}`, rank)
			if rank >= 1000 {
				row = formatTimedRow(rank%1000, rank/1000)
			}
			listed.rows = append(listed.rows, row)
		}
	}
	changeRows(40, 0)
	initialRanks := slices.Clone(ranks)
	isInserting := random.IntN(3) > 0
	const changeCount = 4
	remainingChangeCount := changeCount
	request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderNewest, api.OrderOldest), PageSize: new(pick(random, 1, 5, 50))}
	isNewest := request.Order == api.OrderNewest
	listed.beforeRequest = func() {
		if remainingChangeCount == 0 || random.IntN(6) > 0 {
			return
		}
		remainingChangeCount--
		if isInserting {
			changeRows(1+random.IntN(12), 0)
		} else {
			changeRows(0, 1+random.IntN(8))
		}
	}
	t.Logf("%s, page size %d, inserting %t, %+v", request.Order, *request.PageSize, isInserting, capabilities)
	var delivered deliveries
	other := newListSource(pushedTimeField)
	other.rows = []string{`{"id":"2000"}`, formatTimedRow(2001, 1), formatTimedRow(2002, 3)}
	node := newListEngine(t, listed, other)
	var sortKeys []string
	for refusalCount := 0; request.Query+request.PageToken != ""; {
		page, err := node.Search(t.Context(), Caller{}, &request)
		if err != nil {
			require.ErrorContains(t, err, string(api.SourceChanged))
			refusalCount++
			require.LessOrEqual(t, refusalCount, changeCount)
			continue
		}
		delivered.addPage(page)
		for _, row := range page.Rows {
			if !row.Late && !row.MayRepeat {
				sortKeys = append(sortKeys, gjson.GetBytes(row.Fields, "time").Str+" "+row.Source)
			}
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
	}
	if isNewest {
		slices.Reverse(sortKeys)
	}
	require.IsNonDecreasing(t, sortKeys)
	var unchangedIDs []int
	listed.update(func() {
		for _, rank := range initialRanks {
			if slices.Contains(ranks, rank) {
				unchangedIDs = append(unchangedIDs, rank%1000)
			}
		}
	})
	delivered.requireAll(t, unchangedIDs)
}

func TestRowWithoutATimeLeadsItsSourceAfterAnArrival(t *testing.T) {
	dense, unread := newListSource(pushedTimeField), newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	dense.rows, unread.rows = []string{formatTimedRow(1, 5), formatTimedRow(2, 6)}, []string{`{"id":"9"}`}
	node := newListEngine(t, dense, unread)
	var delivered deliveries
	request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(1)}, 1)
	unread.update(func() { unread.rows = slices.Insert(unread.rows, 0, formatTimedRow(8, 1)) })
	rows, refused, err := readUntilRefusal(t, node, request)
	require.ErrorContains(t, err, "read_mode: sequential")
	for _, row := range rows {
		delivered.addRow(row)
	}
	delivered.readPages(t, redeclare(t, node, 1, source.NullKeysImplied, true), refused, maxTestPages)
	delivered.requireAll(t, []int{1, 2, 8, 9})
}

// Once row 2 is deleted, only row 1 shows that row 3 is not one of the rows without a time that lead the source.
func TestOmittedTimeOutlivesAllEarlierTimes(t *testing.T) {
	deleteRowsFrom := func(t *testing.T, start int) {
		t.Helper()
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
		listed.rows = []string{`{"id":"1"}`, formatTimedRow(2, 2), `{"id":"3"}`, formatTimedRow(4, 4)}
		node := newListEngine(t, listed)
		var delivered deliveries
		request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(2)}, 1)
		listed.update(func() { listed.rows = slices.Delete(listed.rows, start, 2) })
		delivered.readPages(t, node, request, maxTestPages)
		delivered.requireAll(t, []int{1, 3, 4})
	}
	deleteRowsFrom(t, 1)
	deleteRowsFrom(t, 0)
}

// yearOneSource cannot parse the year 0, like most date libraries.
type yearOneSource struct{ *listSource }

func (s yearOneSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if strings.Contains(request.Filter.String(), "0000-01-01") {
		return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "status 400")
	}
	return s.listSource.FetchPage(ctx, request, yield)
}

func TestProbesForRowsWithoutATimeUseOrdinaryYears(t *testing.T) {
	listed := newListSource(pushedTimeField)
	listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
	node := newEngineOf(t, []*Source{newEngineSource("a", yearOneSource{listed}, false)}, 512<<20)
	require.Len(t, requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(1)}), 3)
	listed.update(func() { listed.rows = slices.Insert(listed.rows, 0, `{"id":"0"}`) })
	require.Len(t, requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest}), 4)
}

// The source starts with leadCount rows without a time. The last of them and the first row with a time are consumed, then deleted.
func TestOmittedTimeOutlivesTheEndOfTheLeadingRows(t *testing.T) {
	resumeAfterDeletion := func(t *testing.T, leadCount int, cursorType source.CursorType) {
		t.Helper()
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
		listed.capabilities.CursorType, listed.capabilities.MaxPageSize = cursorType, 50
		for id := range leadCount + 3 {
			listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id))
		}
		listed.rows[leadCount], listed.rows[leadCount+2] = formatTimedRow(leadCount, 1), formatTimedRow(leadCount+2, 2)
		node := newListEngine(t, listed)
		var delivered deliveries
		request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}, (leadCount+1)/5)
		listed.update(func() { listed.rows = slices.Delete(listed.rows, leadCount-1, leadCount+1) })
		delivered.readPages(t, node, request, maxTestPages)
		delivered.requireAll(t, []int{0, leadCount + 1, leadCount + 2})
	}
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, leadCount := range []int{4, 49, 54, 124, 199, 824} {
			t.Run(fmt.Sprintf("cursor type %d, %d rows", cursorType, leadCount), func(t *testing.T) { resumeAfterDeletion(t, leadCount, cursorType) })
		}
	}
	t.Run("more than 1,000 rows", func(t *testing.T) {
		for _, leadCount := range []int{1499, 1524} {
			resumeAfterDeletion(t, leadCount, source.CursorOffset)
			resumeAfterDeletion(t, leadCount, source.CursorOpaque)
		}
	})
}
