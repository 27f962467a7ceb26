package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/memsource"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
	"github.com/fedsearch/fedsearch/internal/source"
)

// scheduledSource applies the changes of the live workload before random requests.
type scheduledSource struct {
	*memsource.Connector
	t       *testing.T
	checker *oracle.Oracle
	// requestsPerStep is the mean number of requests in two seconds of the schedule.
	requestsPerStep int

	mutex   sync.Mutex
	random  *rand.Rand
	second  int
	pending []live.Change
}

func (s *scheduledSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	time.Sleep(time.Duration(request.Limit)) // The fake clock then orders a request and the one for its prefix.
	s.applyDueChanges()
	return s.Connector.FetchPage(ctx, request, yield)
}

func (s *scheduledSource) applyDueChanges() {
	const lastSecond = 20
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.second <= lastSecond && s.random.IntN(s.requestsPerStep) == 0 {
		for _, entry := range []struct {
			startSecond, period int
			kind                live.Kind
			count               int
		}{{0, 2, live.Arrival, 150}, {0, 4, live.Edit, 50}, {2, 4, live.Deletion, 30}, {2, 10, live.Backfill, 300}, {4, 10, live.Retention, 1000}, {6, 10, live.Expiry, 0}} {
			if s.second >= entry.startSecond && (s.second-entry.startSecond)%entry.period == 0 {
				s.pending = append(s.pending, live.Change{Kind: entry.kind, Count: entry.count})
			}
		}
		s.random.Shuffle(len(s.pending), func(left, right int) { s.pending[left], s.pending[right] = s.pending[right], s.pending[left] })
		s.second += 2
	}
	for ; len(s.pending) > 0 && s.random.IntN(3) > 0; s.pending = s.pending[1:] {
		change := s.pending[0]
		change.Offset = s.random.IntN(s.checker.CountRows(0))
		assert.NoError(s.t, s.checker.ApplyChange(0, change))
		assert.NoError(s.t, s.ApplyChanges(change))
	}
}

func (s *scheduledSource) drawPageSize(maxPageSize int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return 1 + s.random.IntN(maxPageSize)
}

// TestRandomChangesOfADescendingSource checks walks of the source of checkDescendingWalk, which changes between any two requests.
func TestRandomChangesOfADescendingSource(t *testing.T) {
	resolved, err := (&federation.Spec{Preset: federation.PresetLive, MinRoundTrip: 10 * time.Millisecond, MaxRoundTrip: 40 * time.Millisecond}).Resolve()
	require.NoError(t, err)
	seeds := []uint64{102462, 103231, 105584, 105976, 106137, 106238, 106942, 110243, 110452, 111191, 306229}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/20; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { checkScheduledWalk(t, resolved.Sources[11:12], seed) })
	}
}

// checkScheduledWalk sends restart_sources after a replay has found neither the anchor nor its predecessors.
func checkScheduledWalk(t *testing.T, settings []federation.Source, seed uint64) {
	const lostPositionDetail = "no key to find the position by"
	checker, err := oracle.New(settings)
	require.NoError(t, err)
	connector, err := memsource.Open(&settings[0])
	require.NoError(t, err)
	random := newRandom(seed)
	changing := &scheduledSource{Connector: connector, t: t, checker: checker, random: random, requestsPerStep: pick(random, 5, 10, 20, 40, 80)}
	node := newEngineOf(t, []*Source{newEngineSource(settings[0].Name, changing, false)}, 512<<20)
	compiled, err := checker.Compile(oracle.Definition{Query: pick(random, "custodian:bob", "custodian:bob", "*", "otter")})
	require.NoError(t, err)
	maxPageSize := pick(random, 10, 30, 100)
	if compiled.Query == "*" {
		maxPageSize *= 4
	}
	var restartNames []string
	startVersion := checker.GetVersion()
	requestRestart := func() {
		require.Greater(t, checker.GetVersion(), startVersion, "position lost without a change since the start or the last restart")
		restartNames = []string{settings[0].Name}
	}
	for state, pageToken, pageCount := compiled.NewState(), "", 0; !state.IsAtEnd; pageCount++ {
		require.Less(t, pageCount, maxTestPages/10, "walk did not end")
		request := compiled.BuildRequest(pageToken)
		request.PageSize, request.AllowIncomplete = new(changing.drawPageSize(maxPageSize)), seed%2 == 0
		request.RestartSources = restartNames
		firstVersion := checker.GetVersion()
		page, err := search(t, node, *request)
		if err != nil && strings.Contains(err.Error(), lostPositionDetail) && restartNames == nil && pageToken != "" {
			requestRestart()
			continue
		}
		if err != nil {
			require.Greater(t, checker.GetVersion(), firstVersion, "refused without a concurrent change: %v", err)
			continue
		}
		next, violation := compiled.CheckReply(state, request, newOracleReply(page, firstVersion, checker.GetVersion()))
		require.Nil(t, violation)
		if restartNames != nil {
			startVersion = firstVersion
		}
		state, pageToken, restartNames = next, page.NextPageToken, nil
		if !page.Complete {
			if strings.Contains(page.UnavailableSources[0].Detail, lostPositionDetail) {
				requestRestart()
			}
			time.Sleep(time.Minute)
		}
	}
}

func newOracleReply(page *Page, firstVersion, lastVersion int) *apiclient.Reply {
	reply := &apiclient.Reply{Page: &apiclient.Page{PageInfo: page.PageInfo}, FirstVersion: firstVersion, LastVersion: lastVersion}
	for _, row := range page.Rows {
		reply.Page.Rows = append(reply.Page.Rows,
			apiclient.Row{Source: row.Source, ID: row.ID, FieldsDigest: apiclient.DigestFields(row.Fields), MayRepeat: row.MayRepeat, Late: row.Late})
	}
	return reply
}
