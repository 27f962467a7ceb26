package engine

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// newSourceOfLongRuns returns a source with opaque cursors and no ranges, whose ties have no order.
func newSourceOfLongRuns(rowCount, tieCount int) *listSource {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.MaxPageSize = 1000
	for index, id := range newRandom(0).Perm(rowCount) {
		listed.rows = append(listed.rows, formatTimedRow(id, index/tieCount))
	}
	return listed
}

func TestExportChecksDeepRunsFromTheirStart(t *testing.T) {
	const precedingCount, tieCount = 104_000, 4000
	const rowCount = precedingCount + 5*tieCount
	for name, isSwapped := range map[string]bool{"unchanged": false, "swapped": true} {
		runOnFakeClock(t, name, func(t *testing.T) {
			listed, requestCount, needsSwap := newSourceOfLongRuns(rowCount, tieCount), 0, isSwapped
			for index := range precedingCount {
				listed.rows[index] = formatTimedRow(rowCount+index, index-rowCount)
			}
			listed.shorten = func(start, limit int) int {
				listed.update(func() {
					requestCount++
					if ties := listed.rows[precedingCount:]; needsSwap && start > precedingCount+tieCount/2 {
						ties[3], ties[tieCount-3], needsSwap = ties[tieCount-3], ties[3], false
					}
				})
				return limit
			}
			var delivered deliveries
			require.NoError(t, newListEngine(t, listed).Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", Order: api.OrderOldest}, func(page *Page) error {
				delivered.addPage(page)
				return nil
			}))
			require.Zero(t, rowCount-len(delivered.counts), "lost rows")
			require.Equal(t, isSwapped, len(delivered.markedIDs)+len(delivered.unmarkedRepeats) > 0, "repeats")
			require.Less(t, requestCount, 4*rowCount/listed.capabilities.MaxPageSize)
		})
	}
}

func TestSecondSwapInARunOfOverAHundredThousandTiesLosesNoRow(t *testing.T) {
	if testing.Short() {
		t.Skip("reads a million rows; scripts/test runs it without the race detector")
	}
	const tieCount = 104_000
	listed := newSourceOfLongRuns(tieCount, tieCount)
	node := newListEngine(t, listed)
	var delivered deliveries
	request, rowCount := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1000)}, 0
	// The last row moves behind the position during each of the first two passes, and back between them.
	swapRows := func(index int) {
		listed.update(func() { listed.rows[index], listed.rows[tieCount-1] = listed.rows[tieCount-1], listed.rows[index] })
	}
	for _, swapRowCount := range []int{tieCount * 3 / 4, tieCount * 5 / 4, tieCount * 7 / 4} {
		for rowCount < swapRowCount {
			page := requirePage(t, node, request)
			delivered.addPage(page)
			request, rowCount = api.SearchRequest{PageToken: page.NextPageToken}, rowCount+len(page.Rows)
		}
		swapRows(tieCount/2 + 3)
	}
	delivered.readPages(t, node, request, maxTestPages)
	require.Zero(t, tieCount-len(delivered.counts), "lost rows")
}

// checkWalkAcrossReplacedTies replaces a consumed tie of a long run during each of its first changedPassCount passes.
func checkWalkAcrossReplacedTies(t *testing.T, changedPassCount int) {
	t.Helper()
	const tieCount, pageSize = 1200, 100
	listed := newSourceOfLongRuns(tieCount+1, tieCount)
	node := newListEngine(t, listed)
	var delivered deliveries
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(pageSize)}
	const pagesPerPass = tieCount / pageSize
	request = delivered.readPages(t, node, request, pagesPerPass-1)
	for pass := range changedPassCount {
		listed.update(func() { listed.rows[3] = formatTimedRow(2*tieCount+pass, 0) })
		request = delivered.readPages(t, node, request, pagesPerPass)
	}
	require.Empty(t, delivered.readPages(t, node, request, 2*pagesPerPass).PageToken)
}

func TestWalkPassesALongRunThatChangesDuringEveryPass(t *testing.T) {
	t.Run("3 passes", func(t *testing.T) { checkWalkAcrossReplacedTies(t, 3) })
	t.Run("256 passes", func(t *testing.T) {
		knownbug.Run(t, "change their order between requests", func(t *testing.T) { checkWalkAcrossReplacedTies(t, 256) })
	})
}

// The cursor that follows a reply shares no row with it, and the start of the range still lies within one reply.
func TestResumeInsideARunThatOutgrowsItsRangeTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := openSpec(t, &federation.Spec{SourceCount: 1, Defaults: federation.Settings{"tie_rows": 260, "max_page_size": 64}})
		searched := newDefaultSearch("*", api.OrderInterleave)
		searched.PageSize = 10
		require.Zero(t, opened.measureWalk(t, searched, 30).getSlowShare())
	})
}
