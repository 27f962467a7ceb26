package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

const maxChangeCount = 6

func TestRandomChangesNearAPosition(t *testing.T) { walkRandomSeeds(t, 80, false, walkChangingSources) }

func TestRandomChangesBehindAGateway(t *testing.T) { walkRandomSeeds(t, 80, true, walkChangingSources) }

// With this seed 294 rows of an unordered source get later times between two reads of one page.
func TestRowsEditedWithinAPageAreNoCursorLoop(t *testing.T) {
	walkSeedRange(t, 721872, 1, true, walkChangingSources)
}

// With this seed the last 68 rows that were delivered are edited, and pass the 3 rows that remain.
func TestEditedRowsThatPassAFewOthersHideNone(t *testing.T) {
	walkSeedRange(t, 10796, 1, false, walkChangingSources)
}

func TestExpiryBetweenTwoRequestsOfOnePageLosesNoPositionWithAKey(t *testing.T) {
	var cases []liveCase
	for _, requestCount := range []int{1, 2, 5} {
		changes := []live.Change{{Kind: live.Expiry}, {Kind: live.Expiry, AfterRequests: requestCount}}
		cases = append(cases, liveCase{name: fmt.Sprint("after-", requestCount), settings: "row_count: 6600, max_page_size: 20, tie_rows: 200", bookmarkOffset: 290, changes: changes})
	}
	runLiveCases(t, cases...)
}

// drawChange prefers the rows around lastIndex, the last delivered one.
func (s *changingSource) drawChange(random *rand.Rand, lastIndex int) live.Change {
	change := live.Change{Kind: drawOne(random, live.Descriptions...).Kind, Count: federation.DrawLogUniform(random, 1, 300), AfterRequests: drawOne(random, 0, 0, 1, 2)}
	if change.Kind == live.Edit && !s.settings.AllowsEdits() {
		change.Kind = live.Deletion
	}
	for _, segment := range s.state.Segments {
		change.Offset += max(min(segment.End, lastIndex)-segment.Start, 0)
	}
	change.Offset = max(change.Offset+1-random.IntN(change.Count+2), 0)
	return change
}

// walkChangingSources changes the sources, and makes them fail, between the pages of one walk.
func walkChangingSources(t *testing.T, c *testCluster, sources []*changingSource, random *rand.Rand) {
	t.Helper()
	walk := startChangingWalk(t, c, sources, random)
	changeCount, restartCount, lastIndexes := 0, 0, map[*changingSource]int{}
	hadOutage := map[string]bool{}
	for deadline := time.Now().Add(progressTimeout); !walk.isAtEnd; {
		walk.pageSize = federation.DrawLogUniform(random, 1, 200)
		sourceIndex := random.IntN(len(sources))
		source := sources[sourceIndex]
		if walk.token != "" && changeCount < maxChangeCount && random.IntN(3) == 0 {
			change := source.drawChange(random, lastIndexes[source])
			t.Logf("row offset %d, %s: %+v", walk.state.RowOffset, source.settings.Name, change)
			var err error
			source.state, err = source.state.Apply(change)
			require.NoError(t, err)
			require.NoError(t, walk.oracle.ApplyChange(sourceIndex, change))
			require.NoError(t, source.ApplyChanges(change))
			changeCount++
		}
		if walk.allowIncomplete = len(sources) > 1 && random.IntN(20) == 0; walk.allowIncomplete {
			t.Logf("row offset %d, %s: outage", walk.state.RowOffset, source.settings.Name)
			hadOutage[source.settings.Name] = true
			walk.faultySources = append(walk.faultySources, source.settings.Name)
			require.NoError(t, source.SetFaults(admin.Fault{Kind: admin.FaultMalformedBody}))
		}
		restartedSources := walk.restartSources
		reply := walk.fetchPage()
		require.NoError(t, source.SetFaults())
		recordLastRows(reply, sources, lastIndexes)
		for _, failure := range reply.ListFailures() {
			isExplained := failure.Code == api.SourceInvalidResponse && hadOutage[failure.Source] || oracle.IsLostPosition(failure.Code) && changeCount > 0
			require.True(t, isExplained, "a source without a fault is named: %+v", failure)
		}
		if reply.Problem == nil {
			continue
		}
		t.Logf("row offset %d: %v %+v", walk.state.RowOffset, reply.Problem, reply.Problem.Sources)
		require.Equal(t, api.CodeSourceFailed, reply.Problem.Code)
		require.True(t, time.Now().Before(deadline), "the walk did not recover")
		walk.restartSources = restartedSources
		for _, failure := range reply.Problem.Sources {
			if oracle.IsLostPosition(failure.Code) {
				walk.restartSources, restartCount = append(walk.restartSources, failure.Source), restartCount+1
			}
		}
		require.LessOrEqual(t, restartCount, changeCount, "more positions were lost than changes made")
		time.Sleep(retryDelay)
	}
}

func recordLastRows(reply *apiclient.Reply, sources []*changingSource, lastIndexes map[*changingSource]int) {
	if reply.Page == nil {
		return
	}
	for _, row := range reply.Page.Rows {
		for _, source := range sources {
			if row.Source == source.settings.Name {
				lastIndexes[source], _, _ = source.rows.ParseID(row.ID)
			}
		}
	}
}
