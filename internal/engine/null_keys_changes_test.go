package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The tests in this file change, or start inside, a source that has rows without a time.

func TestUndeclaredOmittedTimeOfAnUnreadSourceOutlivesItsEarlierTies(t *testing.T) {
	other := newUnreadableTimeSource(4, func(int) bool { return false })
	unread := newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
	unread.omitsHiddenTimes, unread.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
	for index := range unread.rows {
		unread.rows[index].second = 1
	}
	node := redeclare(t, newModelFederation(t, []*modelSource{other, unread}).node, 1, source.NullKeysUndeclared, false)
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(1), PageSize: new(1)}
	_, err := search(t, node, request)
	require.ErrorContains(t, err, "null_keys")

	request.StartTime = ""
	request = api.SearchRequest{PageToken: requirePage(t, node, request).NextPageToken}
	require.Len(t, requireWalk(t, node, request), 7)
	unread.update(func() { unread.rows = unread.rows[2:] })
	require.Contains(t, requireWalk(t, node, request), "001/3")
}

// The source's only row has no time, and sorts last.
func TestOnlyRowOfADeclaredSourceFollowsAStartTime(t *testing.T) {
	node := redeclare(t, newListEngine(t, newRESTLikeSource(timelessRow)), 0, source.NullKeysLast, false)
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(2)}
	requireUnmarkedRowsOnce(t, requireRows(t, node, request), 1)
}

// The source gains and loses its times between any two pages of a walk that turns at random.
func TestTurnsKeepTheDeclaredRowsOfASourceThatKeepsGainingAndLosingTimes(t *testing.T) {
	runRandomCases(t, 200, func(t *testing.T, random *rand.Rand) {
		nullKeys := pick(random, source.NullKeysFirst, source.NullKeysLast)
		timelessRows := pick(random, []string{timelessRow}, []string{`{"id":"97"}`, `{"id":"98"}`, timelessRow})
		listed := newRESTLikeSource()
		listed.capabilities.CursorType = pick(random, source.CursorOffset, source.CursorOpaque)
		listed.capabilities.MaxPageSize = pick(random, 2, 100)
		changeTimedRows := func() {
			timedRows := []string{formatTimedRow(1, pick(random, 1, 3, 7, 9))}[:random.IntN(2)]
			listed.rows = slices.Concat(timedRows, timelessRows)
			if nullKeys == source.NullKeysFirst {
				listed.rows = slices.Concat(timelessRows, timedRows)
			}
		}
		changeTimedRows()
		node := redeclare(t, newEngineBesideTimedRows(t, listed), 1, source.NullKeysNone, false)
		node = redeclare(t, node, 0, nullKeys, false)
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderOldest, api.OrderNewest), PageSize: new(1)}
		request.StartTime = pick(random, "", formatSecond(3), formatSecond(7), formatSecond(9))
		t.Logf("%s, %+v, %v", nullKeys, request, listed.rows)
		for range 1 + random.IntN(8) {
			page := requirePage(t, node, request)
			if pageToken := pick(random, page.NextPageToken, page.NextPageToken, page.PreviousPageToken); pageToken != "" {
				request = api.SearchRequest{PageToken: pageToken}
			}
			if random.IntN(2) == 0 {
				listed.update(changeTimedRows)
			}
			t.Logf("%v, then %v", listRowNames(page.Rows), listed.rows)
		}
		var delivered deliveries
		for _, row := range readAround(t, node, request) {
			if row.ID != "1" {
				delivered.addRow(row)
			}
		}
		delivered.requireAll(t, slices.Concat([]int{2, 4, 6, 8}, []int{99, 98, 97}[:len(timelessRows)]))
	})
}
