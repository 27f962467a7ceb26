package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// runCount returns the lines of a count. It stops after maxLineCount lines, unless that is zero.
func runCount(t *testing.T, node *Engine, request api.SearchRequest, maxLineCount int) (lines []api.CountLine, err error) {
	t.Helper()
	err = node.Count(t.Context(), Caller{}, &request, func(report *CountReport) error {
		if lines = append(lines, report.CountLine); len(lines) == maxLineCount && !report.End {
			return errCountStopped
		}
		return nil
	})
	return lines, err
}

var errCountStopped = errors.New("the test stopped the count")

func requireCounts(t *testing.T, sources []*testSource, lines []api.CountLine) {
	t.Helper()
	bySource, byMonth, total, withoutTime := map[string]int64{}, map[string]int64{}, int64(0), int64(0)
	for _, each := range sources {
		bySource[each.name] = 0
		for _, row := range each.rows {
			if !row.isMatch {
				continue
			}
			if total, bySource[each.name] = total+1, bySource[each.name]+1; row.time.IsZero() {
				withoutTime++
			} else {
				byMonth[row.time.Format("2006-01")]++
			}
		}
	}
	last := lines[len(lines)-1]
	require.True(t, last.End)
	require.Equal(t, []any{total, withoutTime, bySource, byMonth}, []any{last.Count, last.CountWithoutTime, last.CountsBySource, last.CountsByMonth})
	require.Empty(t, last.PendingSources)
}

// TestCountSimulation interrupts the count of random federations, fails their sources and expires their cursors, and resumes it
// on other nodes.
func TestCountSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(2 * testTimeout)
				s := newScenario(t, seed)
				request := s.request
				if s.random.IntN(2) == 0 {
					request = api.SearchRequest{PageToken: requirePage(t, newTestEngine(t, s.sources), request).PageToken}
				}
				for attempt := 1; ; attempt++ {
					s.injectFaults()
					request.AllowIncomplete = s.random.IntN(2) == 0
					lines, err := runCount(t, newLimitedEngine(t, s.sources, pick[int64](s.random, 32<<20, 512<<20)), request, 1+attempt*attempt)
					if err == nil {
						requireCounts(t, s.sources, lines)
						return
					}
					if !errors.Is(err, errCountStopped) {
						require.ErrorContains(t, err, "injected")
					}
					last := lines[len(lines)-1]
					require.LessOrEqual(t, last.Count, int64(len(s.expected)))
					request = api.SearchRequest{PageToken: last.PageToken}
				}
			})
		})
	}
}

// countingSource adds a count to a testSource.
type countingSource struct {
	*testSource
	// adjust, if set, changes each count.
	adjust func(filter query.Filter, hits *api.HitCount)
}

func (s countingSource) CountRows(_ context.Context, filter query.Filter) (api.HitCount, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hits := api.HitCount{Count: int64(len(s.openStream(source.PageRequest{Filter: filter}).rows)), Exact: true}
	if s.adjust != nil {
		s.adjust(filter, &hits)
	}
	return hits, nil
}

func TestCountUsesOnlyAnExactOwnCount(t *testing.T) {
	hasTime := func(filter query.Filter) bool { return slices.Contains(filter.ListFields(), "time") }
	for name, test := range map[string]struct {
		configure func(*countingSource)
		isRead    bool
	}{
		"exact":           {func(*countingSource) {}, false},
		"residual filter": {func(each *countingSource) { each.setPushdown(query.PushdownInexact) }, true},
		"inexact time":    {func(each *countingSource) { each.setTimePushdown(query.PushdownInexact) }, true},
		"estimate": {func(each *countingSource) {
			each.adjust = func(_ query.Filter, hits *api.HitCount) { hits.Exact = false }
		}, true},
		"as many arrivals as rows without a time": {func(each *countingSource) {
			each.adjust = func(filter query.Filter, hits *api.HitCount) {
				if !hasTime(filter) { // The total is counted before the arrival.
					hits.Count--
				}
			}
		}, true},
		"rows with two times": {func(each *countingSource) {
			each.adjust = func(filter query.Filter, hits *api.HitCount) {
				if hasTime(filter) && hits.Count > 0 {
					hits.Count++
				}
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			only := countingSource{testSource: newTestSource("counted", 6000, func(index int) bool { return index%3 > 0 })}
			only.setTimePushdown(query.PushdownExact)
			for index := range only.rows {
				only.rows[index].time = baseTime.Add(time.Duration(index) * 5 * time.Hour)
			}
			only.rows[1].time, only.rows[0].time, only.rows[2].time = time.Time{}, time.Time{}, time.Date(1601, 1, 1, 0, 0, 0, 0, time.UTC)
			test.configure(&only)
			sources := []*testSource{only.testSource}
			node := newTestEngine(t, sources)
			node.sources[0].Connector = only
			lines, err := runCount(t, node, api.SearchRequest{Query: matchQuery}, 0)
			require.NoError(t, err)
			requireCounts(t, sources, lines)
			require.Equal(t, test.isRead, only.rowCount > 100, only.rowCount)
		})
	}
}

// newSlowSources returns sources whose count takes several lines.
func newSlowSources(configure func(*testSource)) []*testSource {
	return newTestSources(2, 3000, func(_ int, created *testSource) {
		created.latency = func() time.Duration { return roundTrip }
		configure(created)
	})
}

func TestCountStartsAgainWhenRowsMayRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newSlowSources(func(each *testSource) { each.scramblesIDs, each.hidesOffsets = true, true })
		node := newTestEngine(t, sources)
		lines, err := runCount(t, node, api.SearchRequest{Query: matchQuery}, 5)
		require.ErrorIs(t, err, errCountStopped)
		require.Greater(t, lines[4].CountsBySource["source-000"], int64(500))
		sources[0].update(func() { sources[0].rows = slices.Delete(sources[0].rows, 100, 1500) })
		lines, err = runCount(t, node, api.SearchRequest{PageToken: lines[4].PageToken}, 0)
		require.NoError(t, err)
		requireCounts(t, sources, lines)
		time.Sleep(testTimeout)
	})
}

func TestCountCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newSlowSources(func(each *testSource) { each.capabilities.CursorType = source.CursorKeyset })
		node := newTestEngine(t, sources)
		lines, _ := runCount(t, node, api.SearchRequest{Query: matchQuery}, 9)
		checkpoint := lines[8].PageToken
		require.Greater(t, lines[8].CountsBySource["source-000"], int64(1000))
		time.Sleep(testTimeout)
		sources[0].update(func() { sources[0].rowCount = 0 })
		resumed, err := runCount(t, node, api.SearchRequest{PageToken: checkpoint}, 0)
		require.NoError(t, err)
		requireCounts(t, sources, resumed)
		require.Equal(t, 3000-lines[8].CountsBySource["source-000"], int64(sources[0].rowCount))

		resumed, err = runCount(t, node, api.SearchRequest{PageToken: checkpoint, DropSources: []string{"source-001"}}, 0)
		require.NoError(t, err)
		requireCounts(t, sources[:1], resumed)
		require.False(t, resumed[len(resumed)-1].Complete)

		stranger := Caller{CanRead: func(name string) bool { return name == "source-000" }}
		err = node.Count(t.Context(), stranger, &api.SearchRequest{PageToken: checkpoint}, func(*CountReport) error { return errCountStopped })
		requireProblem(t, err, api.CodeForbidden, "source-001")
		_, err = search(t, node, api.SearchRequest{PageToken: checkpoint})
		requireProblem(t, err, api.CodeInvalidToken, "checkpoint of a count")
		earlierPositions, _, _ := strings.Cut(lines[2].PageToken, ".")
		_, laterCounts, _ := strings.Cut(checkpoint, ".")
		for _, damaged := range []string{checkpoint[:len(checkpoint)-3], earlierPositions + "." + laterCounts} {
			_, err = runCount(t, node, api.SearchRequest{PageToken: damaged}, 0)
			requireProblem(t, err, api.CodeInvalidToken, "altered or truncated")
		}
		time.Sleep(testTimeout)
	})
}

func TestCountOfARepositionedWalkCoversTheWholeSearch(t *testing.T) {
	sources := newSeekableSources(3, 200)
	node := newTestEngine(t, sources)
	request := api.SearchRequest{Query: matchQuery, Order: api.OrderNewest, StartTime: "2024-03-01T00:01:00Z"}
	page := requirePage(t, node, request)
	for _, request := range []api.SearchRequest{request, {PageToken: page.NextPageToken}, {PageToken: page.PreviousPageToken}} {
		lines, _ := runCount(t, node, request, 1)
		lines, err := runCount(t, node, api.SearchRequest{PageToken: lines[0].PageToken}, 0)
		require.NoError(t, err)
		requireCounts(t, sources, lines)
	}
}

func TestCountStartsAgainAfterItsTimeFieldChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newSlowSources(func(each *testSource) { each.capabilities.CursorType = source.CursorKeyset })
		lines, _ := runCount(t, newTestEngine(t, sources), api.SearchRequest{Query: matchQuery}, 9)
		require.Positive(t, lines[8].CountsBySource["source-000"])
		time.Sleep(testTimeout)
		sources[0].update(func() {
			sources[0].capabilities.SettingHashes = &source.SettingHashes{ValueByField: map[string]uint64{source.TimeField: 1}}
			for index := range sources[0].rows {
				sources[0].rows[index].time = sources[0].rows[index].time.AddDate(1, 0, 0)
			}
		})
		resumed, err := runCount(t, newTestEngine(t, sources), api.SearchRequest{PageToken: lines[8].PageToken}, 0)
		require.NoError(t, err)
		requireCounts(t, sources, resumed)
		time.Sleep(testTimeout)
	})
}

// A lap has 260 or 120 replies. Rows of the longer one are counted again before the cycle shows.
func TestCountOfALongCycleReportsTheLoopAndKeepsNoRepeat(t *testing.T) {
	for _, cycleStart := range []int{100, 1500} {
		for _, lastMatchIndex := range []int{cycleStart, 2999} {
			runOnFakeClock(t, fmt.Sprintf("cycle from %d, matches up to %d", cycleStart, lastMatchIndex), func(t *testing.T) {
				sources := newLongCycleSources()
				faulty := sources[0]
				faulty.intercept = goBackAt(cycleStart, 2700)
				for index := range faulty.rows {
					faulty.rows[index].isMatch = index <= lastMatchIndex
				}
				node, request := newTestEngine(t, sources), api.SearchRequest{Query: "text:zebra"}
				for range 2 {
					lines, err := runCount(t, node, request, 0)
					requireSourceFailure(t, err, faulty.name, api.SourceCursorLoop)
					last := lines[len(lines)-1]
					require.LessOrEqual(t, last.Count, int64(lastMatchIndex+1))
					request = api.SearchRequest{PageToken: last.PageToken}
				}
				faulty.update(func() { faulty.intercept = nil })
				lines, err := runCount(t, node, request, 0)
				require.NoError(t, err)
				requireCounts(t, sources, lines)
			})
		}
	}
}
