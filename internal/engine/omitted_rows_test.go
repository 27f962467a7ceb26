package engine

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newTaggedOmittingSource returns a source of 60 rows whose inexact ranges omit those with timelessIDs. "tag:odd" matches the odd ids.
func newTaggedOmittingSource(cursorType source.CursorType, timelessIDs ...int) *listSource {
	listed := newOmittingSource(query.PushdownInexact, timelessIDs...)
	listed.capabilities.Schema = append(listed.capabilities.Schema, query.Field{Name: "tag", Type: query.Keyword})
	listed.capabilities.CursorType, listed.capabilities.FixedPageSize = cursorType, cursorType == source.CursorPageNumber
	listed.capabilities.MaxPageSize = 7
	for id, row := range listed.rows {
		listed.rows[id] = strings.Replace(row, "{", fmt.Sprintf(`{"tag":%q,`, []string{"even", "odd"}[id%2]), 1)
	}
	return listed
}

func TestOnlyAMatchThatRangesOmitRefusesTheSearch(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
		for _, order := range allOrders {
			for evenID := 2; evenID < 56; evenID += 2 {
				request := api.SearchRequest{Query: "tag:odd", Order: order, PageSize: new(3)}
				require.Len(t, requireWalk(t, newListEngine(t, newTaggedOmittingSource(cursorType, evenID)), request), 30)

				node, isDelivered := newListEngine(t, newTaggedOmittingSource(cursorType, evenID, 29)), false
				page, err := search(t, node, request)
				for ; err == nil; page, err = search(t, node, api.SearchRequest{PageToken: page.NextPageToken}) {
					if isDelivered = slices.Contains(listRowNames(page.Rows), "a/29"); isDelivered {
						break
					}
					require.NotEmpty(t, page.NextPageToken, "row 29 was lost beside row %d in the order %s", evenID, order)
				}
				if !isDelivered {
					requireSourceFailure(t, err, "a", api.SourceInvalidResponse)
				}
			}
		}
	}
}

func TestBookmarkDoesNotRepeatTheSearchForOmittedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listed, requestCount := newTaggedOmittingSource(source.CursorOpaque), 0
		listed.capabilities.OrdersTiesByID = true
		node := newListEngine(t, listed)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(29)})
		for page.NextPageToken != "" {
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		}
		synctest.Wait()
		listed.update(func() { listed.beforeRequest = func() { requestCount++ } })
		reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
		synctest.Wait()
		require.Equal(t, []string{"a/58", "a/59"}, listRowNames(reopened.Rows))
		require.Equal(t, page.PageInfo, reopened.PageInfo)
		require.LessOrEqual(t, requestCount, 3, "that search takes 9 more")
	})
}

// The query is nearly as long as a start time permits. After Previous, the second source loses its only row with a time.
func TestFullTokenKeepsTheTailOfASourceThatLosesAllTimes(t *testing.T) {
	random, term := newRandom(1), make([]byte, 4000)
	for index := range term {
		term[index] = byte(random.IntN(256))
	}
	dense, unread := newListSource(pushedTimeField), newListSource(pushedTimeField)
	dense.capabilities.OrdersTiesByID, unread.capabilities.OrdersTiesByID = true, true
	dense.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
	node := newListEngine(t, dense, unread.declare(source.NullKeysLast))
	startWalk := func(termBytes int) (*Page, error) {
		unread.update(func() { unread.rows = []string{formatTimedRow(8, 8), `{"id":"9"}`} })
		return search(t, node, api.SearchRequest{Query: fmt.Sprintf("NOT id:a%x", term[:termBytes]), Order: api.OrderOldest, StartTime: formatSecond(2), PageSize: new(1)})
	}
	refusedBytes := sort.Search(len(term), func(termBytes int) bool { _, err := startWalk(termBytes); return err != nil })
	for spareBytes := 32; spareBytes > 0; spareBytes-- {
		page, err := startWalk(refusedBytes - spareBytes)
		require.NoError(t, err)
		require.Equal(t, page.PageInfo, requirePage(t, node, api.SearchRequest{PageToken: page.PageToken}).PageInfo)
		if page.PreviousPageToken != "" {
			page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		} else {
			require.Equal(t, api.NoPreviousTokenSize, page.NoPreviousReason)
			require.Less(t, spareBytes, 16)
		}
		unread.update(func() { unread.rows = unread.rows[1:] })
		require.Equal(t, []string{"b/9"}, slices.DeleteFunc(requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken}), func(name string) bool { return name[0] == 'a' }))
	}
}
