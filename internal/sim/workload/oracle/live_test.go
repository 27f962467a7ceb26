package oracle

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

// buildRows returns the rows of the first source at indexes. A negative index gives a row that is marked may_repeat.
func buildRows(search *Search, indexes ...int) (rows []apiclient.Row) {
	for _, signed := range indexes {
		index, source := max(signed, -signed), search.streams[0]
		rows = append(rows, apiclient.Row{
			Source: source.settings.Name, ID: dataset.FormatID(index), FieldsDigest: source.digestFields(new([]byte), index), MayRepeat: signed < 0,
		})
	}
	return rows
}

// checkWalk checks rows as a whole walk that began before every change.
func checkWalk(search *Search, rows []apiclient.Row) (State, *Violation) {
	page := &apiclient.Page{Rows: rows, Exported: true, PageInfo: api.PageInfo{Complete: true}}
	return search.CheckReply(search.NewState(), &api.SearchRequest{}, &apiclient.Reply{Page: page, LastVersion: search.oracle.GetVersion()})
}

func compileAll(t *testing.T, oracle *Oracle) *Search {
	t.Helper()
	search, err := oracle.Compile(Definition{Query: "*"})
	require.NoError(t, err)
	return search
}

func TestOnlyUnchangedRowsAreRequired(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		settings federation.Settings
		indexes  []int
		expected string
	}{
		{"unchanged rows alone", nil, []int{3, 4, 6}, ""},
		{"changed rows too", nil, []int{1, 2, 3, 4, 5, 6, 7}, ""},
		{"skipped row", nil, []int{3, 6}, "expected index 4"},
		{"skipped row before an arrival", nil, []int{3, 4, 7}, "expected index 6"},
		{"early end", nil, []int{3, 4}, "index 6 was skipped"},
		{"repeated row", nil, []int{3, 4, 4, 6}, "expected index 6"},
		{"repeated arrival", nil, []int{3, 4, 6, 7, 7}, "after the last match"},
		{"row that never arrived", nil, []int{3, 4, 6, 8}, "id is unknown"},
		{"marked repeat with a key", nil, []int{3, 4, -4, 6}, "has a key"},
		{"marked repeat without a key", federation.Settings{"sortable": false}, []int{3, 4, -3, -4, -6}, ""},
		{"skip behind a mark", federation.Settings{"sortable": false}, []int{3, -3, -6}, "expected index 4"},
		{"descending source", federation.Settings{"descending": true}, []int{6, 4, 3}, ""},
		{"descending source read by time", federation.Settings{"descending": true}, []int{3, 4, 6}, ""},
		{"change of direction", federation.Settings{"descending": true}, []int{6, 3, 4}, "expected index 4"},
		{"descending source without a range", federation.Settings{"descending": true, "sortable": false}, []int{3, 4, 6}, "expected index 6"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			settings := federation.Settings{"row_count": 10, "backfill_rows": 2, "arrival_rows": 3}
			maps.Copy(settings, testCase.settings)
			oracle := newOracle(t, settings)
			for _, change := range []live.Change{{Kind: live.Deletion, Offset: 3, Count: 1}, {Kind: live.Retention, Count: 1}, {Kind: live.Arrival, Count: 1}, {Kind: live.Backfill, Count: 1}} {
				require.NoError(t, oracle.ApplyChange(0, change))
			}
			search := compileAll(t, oracle)
			_, violation := checkWalk(search, buildRows(search, testCase.indexes...))
			if testCase.expected == "" {
				assert.Nil(t, violation)
				return
			}
			require.NotNil(t, violation)
			assert.Contains(t, violation.Detail, testCase.expected)
		})
	}
}

func TestRowThatWasDeletedBeforeTheRequestIsRejected(t *testing.T) {
	oracle := newOracle(t, federation.Settings{"row_count": 2})
	require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Retention, Count: 1}))
	search := compileAll(t, oracle)
	page := &apiclient.Page{Rows: buildRows(search, 0, 1), Exported: true, PageInfo: api.PageInfo{Complete: true}}
	_, violation := search.CheckReply(search.NewState(), &api.SearchRequest{}, &apiclient.Reply{Page: page, FirstVersion: 1, LastVersion: 1})
	require.NotNil(t, violation)
	assert.Contains(t, violation.Detail, "before the request")
}

func TestEditedRowMayComeInBothVersions(t *testing.T) {
	oracle := newOracle(t, federation.Settings{"row_count": 5, "arrival_rows": 2})
	require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Edit, Count: 1}))
	search := compileAll(t, oracle)
	rows := buildRows(search, 0, 1, 2, 3)
	rows[3].ID = rows[0].ID
	_, violation := checkWalk(search, rows)
	assert.Nil(t, violation)
	_, violation = checkWalk(search, []apiclient.Row{rows[0], rows[3]})
	assert.NotNil(t, violation, "the edited row hid the others")
}

func TestRowsWithoutATimeMayComeApart(t *testing.T) {
	oracle := newOracle(t, federation.Settings{"row_count": 40, "missing_time_fraction": 0.3})
	search := compileAll(t, oracle)
	var all, timed, untimed []int
	for index := range 40 {
		if all = append(all, index); oracle.datasets[0].GetAttributes(index).HasTime {
			timed = append(timed, index)
		} else {
			untimed = append(untimed, index)
		}
	}
	for _, indexes := range [][]int{all, slices.Concat(timed, untimed), slices.Concat(untimed, timed)} {
		_, violation := checkWalk(search, buildRows(search, indexes...))
		assert.Nil(t, violation)
	}
	_, violation := checkWalk(search, buildRows(search, timed...))
	assert.NotNil(t, violation)
}

func TestOnlyASourceWithoutAKeyMayLoseItsPosition(t *testing.T) {
	for expected, settings := range map[federation.Class]federation.Settings{
		federation.ClassSeekable: nil, federation.ClassOrdered: {"sortable": false, "ordered_by_id": true}, federation.ClassUnordered: {"sortable": false},
	} {
		oracle := newOracle(t, settings)
		require.Equal(t, expected, oracle.sources[0].GetClass())
		require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Expiry}))
		search := compileAll(t, oracle)
		problem := &api.Problem{Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail-00", Code: api.SourceChanged}}}
		_, violation := search.CheckReply(search.NewState(), &api.SearchRequest{PageToken: "token"}, &apiclient.Reply{Problem: problem, LastVersion: 1})
		assert.Equal(t, expected == federation.ClassUnordered, violation == nil, expected)
	}
}

func TestSourceWithAKeyKeepsItsPositionWithAnyIDs(t *testing.T) {
	for _, settings := range []federation.Settings{{"shuffled_ids": true}, {"id_bytes": 150}, {"pushdown": "none"}} {
		settings["row_count"] = 3
		oracle := newOracle(t, settings)
		require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Retention, Count: 1}))
		search, err := oracle.Compile(Definition{Query: "*", Order: api.OrderOldest})
		require.NoError(t, err)
		problem := &api.Problem{Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail-00", Code: api.SourceChanged}}}
		_, violation := search.CheckReply(search.NewState(), &api.SearchRequest{PageToken: "token"}, &apiclient.Reply{Problem: problem, LastVersion: 1})
		require.NotNil(t, violation, settings)
		assert.Contains(t, violation.Detail, "lost its position")
	}
}

func TestMarkedRepeatWithoutAKeyNeedsAChangedRow(t *testing.T) {
	oracle := newOracle(t, federation.Settings{"row_count": 3, "sortable": false})
	require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Expiry}))
	search := compileAll(t, oracle)
	_, violation := checkWalk(search, buildRows(search, 0, 1, -1, 2))
	require.NotNil(t, violation)
	assert.Contains(t, violation.Detail, "marked may_repeat")
}

func TestPageFloorFollowsTheDataAndWhatTheSourceCanDo(t *testing.T) {
	// The fast source needs three replies for the rows of the page, and the slow one has three rows.
	const fast, slow = 100 * time.Millisecond, 250 * time.Millisecond
	for _, testCase := range []struct {
		settings     federation.Settings
		slowPosition int32
		expected     PageFloor
	}{
		{federation.Settings{}, 2, PageFloor{3 * fast, slow, 3}},
		{federation.Settings{}, 3, PageFloor{3 * fast, fast, 3}},
		{federation.Settings{"sortable": false, "cursor_style": "offset"}, 3, PageFloor{3 * fast, fast, 3}},
		{federation.Settings{"sortable": false}, 2, PageFloor{5 * fast, slow, 5}},
		{federation.Settings{"requests_per_second": 2}, 2, PageFloor{time.Second + fast, slow, 3}},
		{federation.Settings{"engine": map[string]any{"limits": map[string]any{"requests_per_second": 2}}}, 2, PageFloor{time.Second + fast, slow, 3}},
		// 51 rows of 500 bytes are 0.204 megabits.
		{federation.Settings{"link": map[string]any{"megabits_per_second": 0.204}}, 2, PageFloor{time.Second + 3*fast, slow, 3}},
	} {
		sources, err := (&federation.Spec{
			Defaults: testCase.settings,
			Sources:  []federation.Settings{{"max_page_size": 20, "link": map[string]any{"round_trip": "100ms"}}, {"row_count": 3, "link": map[string]any{"round_trip": "250ms"}}},
		}).Resolve()
		require.NoError(t, err)
		oracle, err := New(sources.Sources)
		require.NoError(t, err)
		before, after := State{RowOffset: 10, Positions: []int32{8, testCase.slowPosition}}, State{Positions: []int32{58, testCase.slowPosition}}
		assert.Equal(t, testCase.expected, compileAll(t, oracle).ComputePageFloor(before, after), testCase.settings)
	}
}

func TestMarkedRepeatWithAKeyNeedsATieAndAChange(t *testing.T) {
	for _, hasChanged := range []bool{false, true} {
		oracle := newOracle(t, federation.Settings{"row_count": 3, "tie_rows": 3})
		if hasChanged {
			require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Retention, Count: 1}))
		}
		search := compileAll(t, oracle)
		_, violation := checkWalk(search, buildRows(search, 0, 1, -1, 2))
		assert.Equal(t, hasChanged, violation == nil, violation)
	}
}

func TestInsertedRowMayBeMarkedOnlyIfItIsATie(t *testing.T) {
	for tieCount, isAllowed := range map[int]bool{0: false, 3: true} {
		oracle := newOracle(t, federation.Settings{"row_count": 3, "tie_rows": tieCount, "backfill_rows": 1})
		require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Backfill, Count: 1}))
		search := compileAll(t, oracle)
		rows := buildRows(search, 1, 0, 2)
		rows[1].MayRepeat = true
		_, violation := checkWalk(search, rows)
		assert.Equal(t, isAllowed, violation == nil, violation)
	}
}

func TestMarkedRepeatWithAKeyNeedsAChangeAmongItsOwnTies(t *testing.T) {
	oracle := newOracle(t, federation.Settings{"row_count": 5, "tie_rows": 3, "arrival_rows": 1})
	require.NoError(t, oracle.ApplyChange(0, live.Change{Kind: live.Arrival, Count: 1}))
	search := compileAll(t, oracle)
	_, violation := checkWalk(search, buildRows(search, 0, 1, -1, 2, 3))
	require.NotNil(t, violation)
	assert.Contains(t, violation.Detail, "has a key")
}

func TestChangeOfAnotherSourceExplainsNoLostPosition(t *testing.T) {
	resolved, err := (&federation.Spec{SourceCount: 2, Defaults: federation.Settings{"sortable": false}}).Resolve()
	require.NoError(t, err)
	oracle, err := New(resolved.Sources)
	require.NoError(t, err)
	require.NoError(t, oracle.ApplyChange(1, live.Change{Kind: live.Expiry}))
	search := compileAll(t, oracle)
	problem := &api.Problem{Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail-00", Code: api.SourceChanged}}}
	_, violation := search.CheckReply(search.NewState(), &api.SearchRequest{PageToken: "token"}, &apiclient.Reply{Problem: problem, LastVersion: 1})
	require.NotNil(t, violation)
	assert.Contains(t, violation.Detail, "lost its position")
}
