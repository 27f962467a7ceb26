package engine

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newSeekableScenario returns a random federation in a time order whose sources can all be read in reverse.
func newSeekableScenario(t *testing.T, seed uint64) *scenario {
	t.Helper()
	random := newRandom(seed)
	created := &scenario{random: random, request: api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderNewest, api.OrderOldest)}}
	sourceCount, grid := pick(random, 1, 2, 3, 5, 8, 12+random.IntN(50)), pick(random, 0, 0, time.Minute, 2400*time.Hour)
	for index := range sourceCount {
		each := newRandomSource(random, fmt.Sprintf("s%02d", index), 16+800/sourceCount, max(1200/sourceCount, 9))
		for rowIndex := range each.rows {
			each.rows[rowIndex].time = each.rows[rowIndex].time.Truncate(grid)
		}
		capabilities := &each.capabilities
		if len(capabilities.Schema) == 2 {
			each.setTimePushdown(query.PushdownExact)
			capabilities.NullKeys = source.NullKeysFirst
		}
		// Like PostgreSQL, a keyset source may order its ties in a way that only it knows.
		if isKeyset := capabilities.CursorType == source.CursorKeyset && !capabilities.OpaqueRowCursors; isKeyset {
			capabilities.ReversesTies, capabilities.ReversesCursors, capabilities.OrdersTiesByID = true, random.IntN(2) == 0, !each.scramblesIDs
			each.setCursorBytes(8) // Such a cursor does not depend on the filter.
		} else {
			each.scramblesIDs = false
		}
		created.sources = append(created.sources, each)
	}
	opened, err := newTestEngine(t, created.sources).openWalk(Caller{}, &created.request)
	require.NoError(t, err)
	created.expected = mergeReference(created.sources, opened.token.Plan)
	return created
}

// TestNavigationSimulation moves through random federations in both directions, and checks each page against the reference.
func TestNavigationSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				newSeekableScenario(t, seed).checkRandomMoves(t)
				time.Sleep(2 * testTimeout)
			})
		})
	}
}

// chooseStartTime sets a start_time at or near a row, and returns the number of expected rows before it.
func (s *scenario) chooseStartTime() int {
	times := map[string]time.Time{}
	for _, each := range s.sources {
		for _, row := range each.rows {
			times[getRowName(each, row)] = row.time
		}
	}
	start := baseTime
	if len(s.expected) > 0 && !times[s.expected[len(s.expected)/2]].IsZero() {
		start = times[s.expected[len(s.expected)/2]]
	}
	start = start.Add(pick(s.random, 0, 0, 0, time.Nanosecond, -time.Second, 100_000*time.Hour, -100_000*time.Hour))
	s.request.StartTime = start.Format(time.RFC3339Nano)
	return len(slices.DeleteFunc(slices.Clone(s.expected), func(name string) bool {
		if s.request.Order == api.OrderNewest {
			return !times[name].After(start)
		}
		return !times[name].Before(start)
	}))
}

func (s *scenario) checkRandomMoves(t *testing.T) {
	node, other := newTestEngine(t, s.sources), newTestEngine(t, s.sources)
	origin := 0
	if s.random.IntN(2) == 0 {
		origin = s.chooseStartTime()
	}
	// boundary is the index at which the requested page starts, or at which it ends if isBackward.
	request, boundary, isBackward, backwardShare := s.request, origin, false, pick(s.random, 0.3, 0.5, 0.7)
	for range 25 {
		pageSize := pick(s.random, 1, 2, 7, 10, 50)
		request.PageSize = &pageSize
		page := requireRecoveredPage(t, node, request)
		start, end := boundary, boundary+len(page.Rows)
		if isBackward {
			start, end = boundary-len(page.Rows), boundary
		}
		require.True(t, start >= 0 && end <= len(s.expected), "rows %d to %d of %d", start, end, len(s.expected))
		require.Equal(t, int64(start-origin), page.RowOffset)
		require.Equal(t, append([]string{}, s.expected[start:end]...), listRowNames(page.Rows))
		require.False(t, slices.ContainsFunc(page.Rows, func(row api.Row) bool { return row.MayRepeat || row.Late }))
		require.Equal(t, s.request.Order, page.Order)
		require.True(t, page.StopReason != api.StopPageFull || len(page.Rows) == pageSize || isBackward && start == 0)
		require.True(t, page.NextPageToken != "" || end == len(s.expected))
		require.True(t, page.PreviousPageToken != "" || start == 0 || page.NoPreviousReason == api.NoPreviousScanning && len(page.Rows) == 0, page.NoPreviousReason)
		require.True(t, page.PreviousPageToken == "" || start > 0 || s.request.StartTime != "")
		require.LessOrEqual(t, len(page.PreviousPageToken), api.MaxTokenLength)
		bookmark := api.SearchRequest{PageToken: page.PageToken}
		require.Equal(t, string(page.AppendJSON(nil)), string(requirePage(t, other, bookmark).AppendJSON(nil)))
		require.Equal(t, string(page.AppendJSON(nil)), string(readSequentially(t, node, bookmark).AppendJSON(nil)))

		if isBackward = page.PreviousPageToken != "" && (page.NextPageToken == "" || s.random.Float64() < backwardShare); isBackward {
			request, boundary = api.SearchRequest{PageToken: page.PreviousPageToken}, start
		} else if request, boundary = (api.SearchRequest{PageToken: page.NextPageToken}), end; page.NextPageToken == "" {
			return
		}
	}
}

// TestNavigationOnChangingSources deletes rows between moves, often those at the edges of the page. A move must skip no
// remaining row, and may repeat one only with a mark.
func TestNavigationOnChangingSources(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				newSeekableScenario(t, seed).checkMovesBetweenDeletions(t)
				time.Sleep(2 * testTimeout)
			})
		})
	}
}

func (s *scenario) checkMovesBetweenDeletions(t *testing.T) {
	node, boundary := newTestEngine(t, s.sources), s.chooseStartTime()
	request, isBackward := s.request, false
	for range 20 {
		request.PageSize = new(pick(s.random, 2, 7, 20))
		page := requireRecoveredPage(t, node, request)
		rows := slices.Clone(page.Rows)
		if isBackward {
			slices.Reverse(rows)
		}
		start, end := boundary, boundary
		for index, name := range listRowNames(rows) {
			if rows[index].MayRepeat { // It may be new or a repeat, so the boundary is in doubt from here on.
				return
			}
			if isBackward {
				start--
				require.Equal(t, s.expected[start], name)
			} else {
				require.Equal(t, s.expected[end], name)
				end++
			}
		}
		if isBackward = page.PreviousPageToken != "" && (page.NextPageToken == "" || s.random.IntN(2) == 0); isBackward {
			request, boundary = api.SearchRequest{PageToken: page.PreviousPageToken}, start
		} else if request, boundary = (api.SearchRequest{PageToken: page.NextPageToken}), end; page.NextPageToken == "" {
			return
		}
		if index := boundary + s.random.IntN(6) - 3; index >= 0 && index < len(s.expected) {
			if s.deleteRow(index); index < boundary {
				boundary--
			}
		}
	}
}

// deleteRow deletes the row at index of the expected rows from its source.
func (s *scenario) deleteRow(index int) {
	for _, each := range s.sources {
		each.update(func() {
			each.rows = slices.DeleteFunc(each.rows, func(row testRow) bool { return getRowName(each, row) == s.expected[index] })
		})
	}
	s.expected = slices.Delete(s.expected, index, index+1)
}

// requireRecoveredPage returns the first page from request that is not recovering.
func requireRecoveredPage(t *testing.T, node *Engine, request api.SearchRequest) *Page {
	t.Helper()
	const maxRecoveringPages = 500
	for range maxRecoveringPages {
		page := requirePage(t, node, request)
		if page.StopReason != api.StopRecovering {
			return page
		}
		require.Empty(t, page.Rows)
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	require.FailNow(t, "the recovery did not end")
	return nil
}
