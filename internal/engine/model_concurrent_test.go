package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// These tests change sources between any two requests. Shifts that cancel can then hide a row. A page must list its source as
// unverified, and the source's own record of its replies must prove that cause. The known seeds lose rows in that way.

// modelReply is a reply with the rows from the offset start to end, of the rows that stream had at that time.
type modelReply struct {
	stream     string
	rows       []modelRow
	start, end int
}

func formatStream(request source.PageRequest) string {
	return fmt.Sprint(request.Order, request.Filter.String())
}

// waitForLatency delays request by a hash of it. The fake clock, and not the Go scheduler, then orders concurrent requests.
func (s *modelSource) waitForLatency(ctx context.Context, request source.PageRequest) error {
	if s.changeChance == 0 {
		return nil
	}
	hash := xxh3.HashString(fmt.Sprint(formatStream(request), request.Cursor, request.Limit, s.secondCount, time.Now().UnixNano()))
	select {
	case <-time.After(time.Millisecond + time.Duration(hash%uint64(time.Millisecond))):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (s *modelSource) recordReply(request source.PageRequest, rows []modelRow, start, end int) {
	if s.changeChance > 0 && (s.hidesOffsets || s.isAddressable()) {
		s.replies = append(s.replies, modelReply{stream: formatStream(request), rows: rows, start: start, end: end})
	}
}

// hasCancellingShifts reports whether the row with id has crossed the boundary of two adjacent replies and returned, so that three
// alternating reads of them each had it on the other side.
func (s *modelSource) hasCancellingShifts(id int) bool {
	type boundary struct {
		stream string
		offset int
	}
	sides := map[boundary][]bool{}
	for _, reply := range s.replies {
		index := slices.IndexFunc(reply.rows, func(row modelRow) bool { return row.id == id })
		if index < 0 || index >= reply.start && index < reply.end {
			continue
		}
		isAfter := index >= reply.end
		crossed := boundary{stream: reply.stream, offset: reply.start}
		if isAfter {
			crossed.offset = reply.end
		}
		sides[crossed] = slices.Compact(append(sides[crossed], isAfter))
		if len(sides[crossed]) == 3 {
			return true
		}
	}
	return false
}

// requireCancellingShifts requires that cancelling shifts explain the loss of the row with id.
func (f *modelFederation) requireCancellingShifts(t *testing.T, sourceIndex, id int) {
	t.Helper()
	require.True(t, f.sources[sourceIndex].hasCancellingShifts(id), "row %d of source %d was lost", id, sourceIndex)
	require.Contains(t, f.unverifiedNames, fmt.Sprintf("%03d", sourceIndex), "row %d was lost without a sign", id)
	t.Logf("cancelling shifts hid row %d of source %d", id, sourceIndex)
}

func TestNavigationAcrossConcurrentChanges(t *testing.T) {
	const changeChance = 0.1
	runRandomCases(t, 20, func(t *testing.T, random *rand.Rand) { checkNavigation(t, random, changeChance) }, 23405, 96001699, 96006403, 140004162)
}

// Shifts hide a row without a time, which then comes after its index.
func TestCancellingShiftsMoveNoRowOfANavigation(t *testing.T) {
	runFailingSeed(t, "cancelling shifts hid row", func(t *testing.T, random *rand.Rand) { checkNavigation(t, random, 0.1) }, 9015658)
}

// TestChangesBeforeMostRequests walks a source of any class that changes during consecutive attempts to find its position.
func TestChangesBeforeMostRequests(t *testing.T) {
	runRandomCases(t, 5, checkChangesBeforeMostRequests, 2200617, 22000697, 72004138, 72011992, 73002976, 140000750, 140003380, 140004316, 172003524, 7720390, 8810151, 9015873)
}

func TestChangingSourceWithEmptyRepliesIsNotRefusedForALoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkChangesBeforeMostRequests(t, newRandom(97004461)) })
}

func TestSourceThatKeepsChangingIsNotRefusedForALoop(t *testing.T) {
	for _, seed := range []uint64{160003871, 160005347, 170008480, 210006064} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkChangesBeforeMostRequests(t, newRandom(seed)) })
		})
	}
}

func checkChangesBeforeMostRequests(t *testing.T, random *rand.Rand) {
	order := pick(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest)
	changing := newModelSource(random, 200, order != api.OrderInterleave)
	changing.changesLeft = 100
	changing.changeChance = pick(random, 0.3, 1)
	t.Logf("%s, %+v", order, changing.capabilities)
	newModelFederation(t, []*modelSource{changing}).checkWalk(t, random, api.SearchRequest{Query: matchQuery, Order: order})
}

func TestExportAcrossConcurrentChanges(t *testing.T) {
	runRandomCases(t, 10, checkChangingExport, 10147, 13852, 21239, 70001849)
}

func checkChangingExport(t *testing.T, random *rand.Rand) {
	sources := make([]*modelSource, 3)
	for index := range sources {
		sources[index] = newModelSource(random, 200, true)
		sources[index].capabilities.MaxPageSize = max(sources[index].capabilities.MaxPageSize, 10)
		sources[index].changesLeft = pick(random, 1, 5, 30)
		sources[index].changeChance = 0.1
	}
	federation := newModelFederation(t, sources)
	delivered := federation.exportRows(t, api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderNewest, api.OrderOldest)})
	federation.requireUnchangedRows(t, delivered)
}

func (f *modelFederation) requireUnchangedRows(t *testing.T, delivered []deliveries) {
	t.Helper()
	for index, each := range f.sources {
		require.Empty(t, slices.DeleteFunc(delivered[index].unmarkedRepeats, each.isInVeryLongChangedRun), "repeats without a mark in source %d", index)
		for _, id := range each.listUnchangedMatchIDs() {
			if delivered[index].counts[strconv.Itoa(id)] == 0 {
				f.requireCancellingShifts(t, index, id)
			}
		}
	}
}

// isInVeryLongChangedRun reports whether the open bug of TestRandomMoveInAVeryLongRunIsMarked applies to the row with id.
func (s *modelSource) isInVeryLongChangedRun(id string) bool {
	second, tieCount := s.rowsByID[id].second, 0
	for _, row := range s.rowsByID {
		if row.second == second {
			tieCount++
		}
	}
	return !s.ranksByID && s.hasChangedTies[second] && tieCount > 10*s.capabilities.MaxPageSize
}

// exportRows returns the deliveries of each source. The export may fail only while a source changes, and is then resumed.
func (f *modelFederation) exportRows(t *testing.T, request api.SearchRequest) []deliveries {
	t.Helper()
	delivered := make([]deliveries, len(f.sources))
	for {
		changesBefore := f.countChangesLeft()
		err := f.node.Export(t.Context(), Caller{}, new(request), func(page *Page) error {
			addPageBySource(delivered, page)
			f.unverifiedNames = append(f.unverifiedNames, page.UnverifiedSources...)
			request = api.SearchRequest{PageToken: page.NextPageToken}
			return nil
		})
		changesAfter := f.countChangesLeft()
		if err == nil {
			return delivered
		}
		require.NotContains(t, err.Error(), api.SourceCursorLoop)
		require.Less(t, changesAfter, changesBefore, "%v", err)
	}
}
