package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/memsource"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// changeStep is a page of pageSize rows, and the changes that follow it.
type changeStep struct {
	pageSize int
	changes  []live.Change
}

// checkDescendingWalk checks a walk of documents-11 of the preset live against the oracle. It restarts the source once
// after source_changed, and returns the number of rows with may_repeat. That source is unordered and descending, so its new and edited rows precede all
// others. Its cursors hide offsets.
func checkDescendingWalk(t *testing.T, queryText string, steps ...changeStep) (markedCount int, isRestarted bool) {
	t.Helper()
	resolved, err := (&federation.Spec{Preset: federation.PresetLive}).Resolve()
	require.NoError(t, err)
	settings := resolved.Sources[11:12]
	connector, err := memsource.Open(&settings[0])
	require.NoError(t, err)
	connector.Latency = 0
	node := newEngineOf(t, []*Source{newEngineSource(connector.Name, connector, false)}, 512<<20)
	checker, err := oracle.New(settings)
	require.NoError(t, err)
	compiled, err := checker.Compile(oracle.Definition{Query: queryText})
	require.NoError(t, err)
	for state, pageToken := compiled.NewState(), ""; !state.IsAtEnd; {
		step := changeStep{pageSize: api.DefaultPageSize}
		if len(steps) > 0 {
			step, steps = steps[0], steps[1:]
		}
		request := compiled.BuildRequest(pageToken)
		request.PageSize = &step.pageSize
		page, err := search(t, node, *request)
		if err != nil && !isRestarted {
			requireSourceFailure(t, err, connector.Name, api.SourceChanged)
			isRestarted, request.RestartSources = true, []string{connector.Name}
			page, err = search(t, node, *request)
		}
		require.NoError(t, err)
		version := checker.GetVersion()
		next, violation := compiled.CheckReply(state, request, newOracleReply(page, version, version))
		require.Nil(t, violation)
		state, pageToken = next, page.NextPageToken
		markedCount += len(selectRows(page.Rows, isMarked))
		for _, change := range step.changes {
			require.NoError(t, checker.ApplyChange(0, change))
			require.NoError(t, connector.ApplyChanges(change))
		}
	}
	return markedCount, isRestarted
}

// Matches 65 and 125 have the same 16 low hash bits. The deletion detaches the anchor from its history, so the last shift starts a replay.
func TestHashCollisionWithASuccessorThatFollowsItsAnchorIsIgnored(t *testing.T) {
	markedCount, isRestarted := checkDescendingWalk(t, "custodian:bob",
		changeStep{pageSize: 104}, changeStep{pageSize: 9},
		changeStep{1, []live.Change{{Kind: live.Arrival, Count: 300}, {Kind: live.Deletion, Offset: 2260, Count: 30}}},
		changeStep{10, []live.Change{{Kind: live.Edit, Offset: 1467, Count: 50}}})
	require.False(t, isRestarted)
	require.Less(t, markedCount, 100)
}

// The arrivals put the anchor 600 rows beyond the index at which a replay expects it.
func TestRepeatsAfterAnEditedSuccessorAreMarkedDespiteEarlierArrivals(t *testing.T) {
	checkDescendingWalk(t, "*",
		changeStep{100, []live.Change{{Kind: live.Arrival, Count: 300}}},
		changeStep{10, []live.Change{{Kind: live.Arrival, Count: 300}}}, changeStep{pageSize: 10},
		changeStep{10, []live.Change{{Kind: live.Edit, Offset: 2869, Count: 1}, {Kind: live.Arrival, Count: 10}}})
}

// The first new row, which follows the edited ones, has the fingerprint of the row that followed them before the edit.
func TestFingerprintCollisionAfterEditedPredecessorsHidesNoRow(t *testing.T) {
	checkDescendingWalk(t, "*", changeStep{pageSize: 409}, changeStep{pageSize: 6},
		changeStep{28, []live.Change{{Kind: live.Arrival, Count: 150}, {Kind: live.Edit, Offset: 2593, Count: 50}}})
}

// checkEditAroundDeletedAnchor moves the rows on both sides of a deleted anchor before arrivalCount new rows. Up to the end of the
// moved rows, the ids equal those after a deletion of all rows before them.
func checkEditAroundDeletedAnchor(t *testing.T, arrivalCount int) {
	t.Helper()
	checkDescendingWalk(t, "*", changeStep{pageSize: 370},
		changeStep{10, []live.Change{{Kind: live.Deletion, Offset: 2605, Count: 30}, {Kind: live.Arrival, Count: arrivalCount}, {Kind: live.Edit, Offset: 2580, Count: 50}}})
}

func TestEditAroundADeletedAnchorRepeatsNoRowUnmarked(t *testing.T) {
	checkEditAroundDeletedAnchor(t, 150)
}

func TestRepeatsAfterMoreThanAThousandArrivalsAreMarked(t *testing.T) {
	checkEditAroundDeletedAnchor(t, 1500)
}

// The second arrival puts the edited rows 10 rows beyond the index that they had.
func TestArrivalsThatMaskAMoveOfThePredecessorsRepeatNoRowUnmarked(t *testing.T) {
	_, isRestarted := checkDescendingWalk(t, "*", changeStep{180, []live.Change{{Kind: live.Arrival, Count: 300}}}, changeStep{pageSize: 10},
		changeStep{10, []live.Change{{Kind: live.Edit, Offset: 2820, Count: 50}, {Kind: live.Arrival, Count: 140}}})
	require.False(t, isRestarted)
}
