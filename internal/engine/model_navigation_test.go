package engine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// TestNavigationAcrossInsertions moves in both directions while rows are inserted and deleted near the page. The unchanged rows of
// each page must continue those of the page before it, unless they are marked.
func TestNavigationAcrossInsertions(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) { checkNavigation(t, random, 0) })
}

// checkNavigation gives changeChance to each modelSource.
func checkNavigation(t *testing.T, random *rand.Rand, changeChance float64) {
	checkNavigationOf(t, random, changeChance, newModelSource)
}

func checkNavigationOf(t *testing.T, random *rand.Rand, changeChance float64, createSource func(*rand.Rand, int, bool) *modelSource) {
	var sources []*modelSource
	for sourceCount := pick(random, 1, 2, 4); len(sources) < sourceCount; {
		created := createSource(random, 80, true)
		created.changesLeft = pick(random, 0, 3, 30)
		created.changeChance = changeChance
		// Rows without a time count as the oldest in a source that has no other row, so they must do so in every source.
		if created.ranksByID && created.timelessSecond == leadingSecond && created.capabilities.Schema[1].Pushdown != query.PushdownNone {
			sources = append(sources, created)
		}
	}
	request := api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderNewest, api.OrderOldest)}
	request.StartTime = pick(random, "", baseTime.Add(3*time.Second).Format(time.RFC3339))
	newModelFederation(t, sources).checkMoves(t, random, request)
}

// mergedRow identifies a row of a modelFederation. Its fields are in the order of their significance in a time order.
type mergedRow struct{ second, sourceIndex, id int }

func (r mergedRow) compare(other mergedRow) int {
	return cmp.Or(r.second-other.second, r.sourceIndex-other.sourceIndex, r.id-other.id)
}

func (f *modelFederation) getMergedRow(sourceIndex int, id string) mergedRow {
	row := f.sources[sourceIndex].rowsByID[id]
	return mergedRow{second: row.second, sourceIndex: sourceIndex, id: row.id}
}

// sweep is consecutive pages in one direction.
type sweep struct {
	// direction is 1 if the times ascend, and otherwise -1.
	direction int
	// edge is the last unchanged and unmarked row, or nil.
	edge        *mergedRow
	isDelivered map[mergedRow]bool
}

// requireNoGap requires that current has delivered every unchanged match between its edge and end.
func (f *modelFederation) requireNoGap(t *testing.T, current *sweep, end mergedRow) {
	t.Helper()
	if current.edge == nil {
		return
	}
	require.Positive(t, current.direction*end.compare(*current.edge), "%v repeats without a mark", end)
	for index, each := range f.sources {
		for _, id := range each.listUnchangedMatchIDs() {
			row := f.getMergedRow(index, strconv.Itoa(id))
			if current.direction*row.compare(*current.edge) > 0 && current.direction*row.compare(end) < 0 && !current.isDelivered[row] {
				f.requireCancellingShifts(t, index, id)
			}
		}
	}
}

// addRows checks rows, which are in the direction of current, and returns the first unchanged one, or nil.
func (f *modelFederation) addRows(t *testing.T, current *sweep, rows []api.Row) (first *mergedRow) {
	t.Helper()
	for _, row := range rows {
		merged := f.getMergedRow(parseSourceIndex(row.Source), row.ID)
		current.isDelivered[merged] = true
		if f.sources[merged.sourceIndex].isUnchanged[row.ID] && !row.MayRepeat {
			f.requireNoGap(t, current, merged)
			current.edge = &merged
			first = cmp.Or(first, &merged)
		}
	}
	return first
}

func (f *modelFederation) checkMoves(t *testing.T, random *rand.Rand, request api.SearchRequest) {
	current, isBackward := &sweep{direction: 1, isDelivered: map[mergedRow]bool{}}, false
	if request.Order == api.OrderNewest {
		current.direction = -1
	}
	for moveCount := 0; moveCount < 30 && request.Query+request.PageToken != ""; moveCount++ {
		request.PageSize = new(pick(random, 1, 2, 7, 20))
		page := f.readPage(t, request)
		rows, onward, opposite := slices.Clone(page.Rows), page.NextPageToken, page.PreviousPageToken
		if isBackward {
			slices.Reverse(rows)
			onward, opposite = opposite, onward
		}
		first := f.addRows(t, current, rows)
		if onward == "" && (!isBackward || page.NoPreviousReason == "") {
			f.requireNoGap(t, current, mergedRow{second: current.direction * (trailingSecond + 1)})
		}
		request = api.SearchRequest{PageToken: onward}
		if opposite != "" && (onward == "" || random.IntN(2) == 0) {
			if slices.ContainsFunc(rows, isMarked) { // The start of such a page is in doubt.
				first = nil
			}
			request.PageToken = opposite
			isBackward = !isBackward
			current = &sweep{direction: -current.direction, edge: first, isDelivered: map[mergedRow]bool{}}
		}
		f.applyRandomChanges(random, page)
	}
}
