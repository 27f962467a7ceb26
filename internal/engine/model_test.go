package engine

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// runRandomCases runs check on a fake clock for the seeds of the flags, whose count is divided by divisor, and for
// knownSeeds, each of which has found a fault.
func runRandomCases(t *testing.T, divisor uint64, check func(t *testing.T, random *rand.Rand), knownSeeds ...uint64) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/divisor, 1); seed++ {
		knownSeeds = append(knownSeeds, seed)
	}
	for _, seed := range knownSeeds {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { check(t, newRandom(seed)) })
	}
}

// modelFederation is a node over sources whose names are their indexes.
type modelFederation struct {
	node    *Engine
	sources []*modelSource
	// unverifiedNames collects the unverified_sources of all pages.
	unverifiedNames []string
	// isStrict turns off the allowances for open bugs.
	isStrict bool
}

func newModelFederation(t *testing.T, sources []*modelSource) *modelFederation {
	t.Helper()
	var bound []*Source
	for index, each := range sources {
		bound = append(bound, newEngineSource(fmt.Sprintf("%03d", index), each, false))
	}
	return &modelFederation{node: newEngineOf(t, bound, 512<<20), sources: sources}
}

func parseSourceIndex(name string) int {
	index, _ := strconv.Atoi(name)
	return index
}

func (f *modelFederation) countChangesLeft() (count int) {
	synctest.Wait()
	for _, each := range f.sources {
		count += each.changesLeft
	}
	return count
}

// readPage returns the first page from request that is not recovering. A page may be refused only while a source changes,
// or for an unordered source that has changed, which is then restarted.
func (f *modelFederation) readPage(t *testing.T, request api.SearchRequest) *Page {
	t.Helper()
	for range maxTestPages / 100 {
		changesBefore := f.countChangesLeft()
		page, err := search(t, f.node, request)
		changesAfter := f.countChangesLeft()
		if err == nil {
			f.unverifiedNames = append(f.unverifiedNames, page.UnverifiedSources...)
		}
		switch {
		case err != nil && strings.Contains(err.Error(), string(api.SourceCursorLoop)):
			require.FailNow(t, "a source without a loop is refused for one", "%v", err)
		case err != nil && changesAfter < changesBefore:
		case err != nil:
			var problem *api.Problem
			require.ErrorAs(t, err, &problem)
			name := problem.Sources[0].Source
			require.Equal(t, iterator.ClassUnordered, requireOpened(t, f.node, request).getClass(parseSourceIndex(name)), problem.Detail)
			require.NotEmpty(t, f.sources[parseSourceIndex(name)].hasChangedTies, problem.Detail)
			request.RestartSources = append(request.RestartSources, name)
		case page.StopReason == api.StopRecovering:
			request = api.SearchRequest{PageToken: page.NextPageToken}
		default:
			return page
		}
	}
	require.FailNow(t, "the recovery did not end")
	return nil
}

// applyRandomChanges changes some sources, mostly around their last rows in page.
func (f *modelFederation) applyRandomChanges(random *rand.Rand, page *Page) {
	for _, row := range page.Rows {
		changed := f.sources[parseSourceIndex(row.Source)]
		changed.focus = new(changed.rowsByID[row.ID])
	}
	for _, each := range f.sources {
		if random.IntN(3) == 0 {
			each.applyRandomChange()
		}
	}
}

// TestChangesAroundThePosition walks sources of every class that change between pages, mostly where the walk stands, and whose
// cursors expire. Every unchanged row comes, and repeats only with a mark, unless a page lists its source as unverified.
func TestChangesAroundThePosition(t *testing.T) {
	runRandomCases(t, 5, func(t *testing.T, random *rand.Rand) { checkChangesAroundThePosition(t, random, false) }, 43000422, 74006625, 804399, 905339, 91002855, 97000074)
}

func TestShuffleAroundAnUnorderedPosition(t *testing.T) {
	for _, seed := range []uint64{800921, 904301} {
		runOnFakeClock(t, fmt.Sprint(seed), func(t *testing.T) { checkChangesAroundThePosition(t, newRandom(seed), true) })
	}
}

func checkChangesAroundThePosition(t *testing.T, random *rand.Rand, isStrict bool) {
	order, sourceCount := pick(random, api.OrderInterleave, api.OrderNewest, api.OrderOldest), pick(random, 1, 1, 3)
	if random.IntN(100) == 0 {
		sourceCount = 60
	}
	sources := make([]*modelSource, sourceCount)
	for index := range sources {
		sources[index] = newModelSource(random, 20+180/sourceCount, order != api.OrderInterleave || random.IntN(2) == 0)
		sources[index].changesLeft = pick(random, 0, 3, 30)
	}
	federation := newModelFederation(t, sources)
	federation.isStrict = isStrict
	federation.checkWalk(t, random, api.SearchRequest{Query: matchQuery, Order: order})
}

func (f *modelFederation) checkWalk(t *testing.T, random *rand.Rand, request api.SearchRequest) {
	delivered, opened := make([]deliveries, len(f.sources)), requireOpened(t, f.node, request)
	for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, maxTestPages/10, "walk did not end")
		request.PageSize = new(pick(random, 1, 2, 7, 10) * len(f.sources))
		page := f.readPage(t, request)
		addPageBySource(delivered, page)
		f.applyRandomChanges(random, page)
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	for index, each := range f.sources {
		if opened.getClass(index) == iterator.ClassUnordered && len(each.hasChangedTies) > 0 {
			each.allowUnorderedFaults(&delivered[index], f.isStrict)
			continue
		}
		for _, id := range delivered[index].markedIDs {
			require.True(t, each.hasChangedTies[each.rowsByID[id].second] || each.canReorderUnnoticed(&delivered[index]), "row %s is marked although its ties did not change", id)
		}
	}
	f.requireUnchangedRows(t, delivered)
}

// allowUnorderedFaults excuses what TestShuffleThatKeepsTheSuccessorHidesNoRow shows, unless isStrict.
func (s *modelSource) allowUnorderedFaults(delivered *deliveries, isStrict bool) {
	if s.isShuffled && !isStrict {
		delivered.unmarkedRepeats = nil
		clear(s.isUnchanged)
	}
}

// canReorderUnnoticed reports whether s has changed, has rows in no declared order, and was listed as unverified.
func (s *modelSource) canReorderUnnoticed(delivered *deliveries) bool {
	hasTotalOrder := s.ranksByID && (s.capabilities.Sortable || s.capabilities.OrderedBy.Field != "")
	return delivered.isUnverified && len(s.hasChangedTies) > 0 && !hasTotalOrder
}

func addPageBySource(delivered []deliveries, page *Page) {
	for _, row := range page.Rows {
		delivered[parseSourceIndex(row.Source)].addRow(row)
	}
	for _, name := range page.UnverifiedSources {
		delivered[parseSourceIndex(name)].isUnverified = true
	}
}
