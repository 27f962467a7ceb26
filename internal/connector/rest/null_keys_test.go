package rest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// startOmittingAPI serves mock, and leaves its unreadable times out of every range.
func startOmittingAPI(t *testing.T, mock *timeAPI) *mockAPI {
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		selected := *mock
		if request.URL.Query().Has("from") || request.URL.Query().Has("to") {
			selected.documents = filterDocuments(mock.documents, func(entry document) bool { return entry.Title != "unreadable" })
		}
		return selected.serve(writer, request)
	})
}

// generateSegments returns random runs, with a random number of unreadable times at the end that nullKeys names, or else anywhere.
func generateSegments(random *rand.Rand, nullKeys string) []document {
	selectLength := func() int { return 1 + random.IntN([]int{1, 1, 4, 25}[random.IntN(4)]) }
	lengths := make([]int, 1+random.IntN(14))
	for index := range lengths {
		lengths[index] = selectLength()
	}
	documents := generateRuns(random, lengths...)
	nullCount := min(selectLength()-random.IntN(2), len(documents))
	switch nullKeys {
	case "first":
		hideTimes(documents[:nullCount])
	case "last":
		hideTimes(documents[len(documents)-nullCount:])
	case "":
		for range 1 + random.IntN(4) {
			hideTimes(sliceWindow(documents, max(random.IntN(len(documents)+4)-4, 0), selectLength()))
		}
	}
	return documents
}

func formatNullKeys(nullKeys string) string {
	if nullKeys == "" {
		return ""
	}
	return "null_keys: " + nullKeys + "\n"
}

func TestTimePagingGivesEachRowOnceUnderEveryTrueDeclaration(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		addresses := []string{startOmittingAPI(t, mock).url, startAPI(t, mock.serve).url}
		for index := range 128 {
			nullKeys, order := []string{"", "none", "first", "last"}[index%4], timeOrders[index/4%2]
			mock.documents = generateSegments(random, nullKeys)
			opened := openConnector(t, addresses[index/8%2], mock.formatEntry(4+random.IntN(16))+formatNullKeys(nullKeys))
			request := source.PageRequest{Order: order, Limit: 1 + random.IntN(opened.Capabilities().MaxPageSize), UsesContract: true}
			rows, err := walkRows(t, opened, request)
			require.NoError(t, err, "case %d", index)
			require.Equal(t, listNumbers(sortByTime(mock.documents, order == source.OrderNewest)), listIDs(rows), "case %d", index)
			require.False(t, slices.ContainsFunc(rows, func(row fetchedRow) bool { return row.mayRepeat }), "case %d", index)

			rowCount := 1 + random.IntN(len(rows))
			mock.documents = filterDocuments(mock.documents, func(document) bool { return random.IntN(4) > 0 })
			request.Cursor = rows[rowCount-1].cursor
			remaining, err := walkRows(t, opened, request)
			require.NoError(t, err, "case %d", index)
			require.Subset(t, listIDs(slices.Concat(rows[:rowCount], remaining)), listNumbers(mock.documents), "case %d", index)
			for _, row := range remaining {
				require.True(t, row.mayRepeat || !slices.Contains(listIDs(rows[:rowCount]), row.id), "case %d repeats row %s", index, row.id)
			}
			require.NoError(t, opened.Close())
		}
	})
}

func TestAddingOrRemovingATrueDeclarationKeepsEveryPosition(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		address := startOmittingAPI(t, mock).url
		for index := range 96 {
			nullKeys, order := []string{"first", "last"}[index%2], timeOrders[index/2%2]
			mock.documents = generateSegments(random, nullKeys)
			entry := mock.formatEntry(4 + random.IntN(16))
			earlier, later := openConnector(t, address, entry), openConnector(t, address, entry+formatNullKeys(nullKeys))
			isRemoved := index/4%2 == 1
			if isRemoved {
				earlier, later = later, earlier
			}
			request := source.PageRequest{Order: order, UsesContract: true}
			rows, err := walkRows(t, earlier, request)
			require.NoError(t, err, "case %d", index)
			for _, rowCount := range []int{1, 1 + random.IntN(len(rows)), max(len(rows)-1, 1), len(rows)} {
				request.Cursor = rows[rowCount-1].cursor
				remaining, err := walkRows(t, later, request)
				require.NoError(t, err, "case %d", index)
				// Without the declaration, leading rows look like unread ones whose predecessors have been deleted.
				isExact := requireUnreadRows(t, listIDs(rows[rowCount:]), remaining)
				require.True(t, isExact || isRemoved, "case %d after %d rows", index, rowCount)
			}
			require.NoError(t, errors.Join(earlier.Close(), later.Close()))
		}
	})
}

func TestUndeclaredTimePagingSendsNoBoundAndOneRequestForEachReply(t *testing.T) {
	t.Parallel()
	random, requestCount := rand.New(rand.NewPCG(1, 1)), 0
	mock := &timeAPI{end: endTotal, maxLimit: 100, shuffle: random, documents: generateRuns(random, slices.Repeat([]int{1, 3}, 500)...)}
	mock.beforeReply = func(request *http.Request) {
		requestCount++
		assert.False(t, request.URL.Query().Has("from") || request.URL.Query().Has("to"))
	}
	for _, declaration := range []string{"", "null_keys: none\nread_mode: sequential"} {
		requestCount = 0
		opened := openConnector(t, startAPI(t, mock.serve).url, mock.formatEntry(100)+declaration)
		rows, err := walkRows(t, opened, source.PageRequest{Limit: 50, UsesContract: true})
		require.NoError(t, err)
		assert.ElementsMatch(t, listNumbers(mock.documents), listIDs(rows))
		assert.LessOrEqual(t, requestCount, 2000/50+2)
	}
}

func TestEngineReadsEachSegmentOfATimePagedSource(t *testing.T) {
	t.Parallel()
	for nullKeys, start := range map[string]int{"first": 0, "last": 45, "": 20} {
		mock := &timeAPI{end: endTotal, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1, 2}, 20)...)}
		hideTimes(mock.documents[start : start+15])
		opened := openConnector(t, startOmittingAPI(t, mock).url, mock.formatEntry(12)+formatNullKeys(nullKeys))
		for _, order := range engineOrders {
			conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*", Order: order}, listNumbers(mock.documents))
		}
		expected := map[string]string{"": "read_mode: sequential"}[nullKeys] + strings.TrimSpace(formatNullKeys(nullKeys))
		assert.Contains(t, runCheckOf(t, openConnector(t, getEntry(opened).address, mock.formatEntry(12))), "change "+expected)
	}
}

func TestBookmarkContinuesWithTheSettingThatAContradictionNames(t *testing.T) {
	t.Parallel()
	for _, nullKeys := range []string{"none", "first", "last"} {
		mock := &timeAPI{end: endTotal, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 60)...)}
		hideTimes(mock.documents[40:42])
		key, address, entry := token.GenerateKey(), startAPI(t, mock.serve).url, mock.formatEntry(12)+formatNullKeys(nullKeys)
		assert.Contains(t, runCheckOf(t, openConnector(t, address, entry)), "contradicts null_keys: "+nullKeys)
		node := newEngine(t, key, sourceEntry{address, entry})
		var ids []string
		request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}
		for {
			page, err := node.Search(t.Context(), engine.Caller{}, &request)
			if err != nil {
				require.ErrorContains(t, err, fmt.Sprintf("contradicts null_keys: %s; set read_mode: sequential", nullKeys))
				break
			}
			for _, row := range page.Rows {
				ids = append(ids, strings.Clone(row.ID))
			}
			request = api.SearchRequest{PageToken: page.NextPageToken}
			page.Release()
			require.NotEmpty(t, request.PageToken, "the walk has accepted the contradiction")
		}
		resumed := walkEngine(t, newEngine(t, key, sourceEntry{address, mock.formatEntry(12) + "read_mode: sequential\n"}), request, nil)
		require.NoError(t, resumed.err)
		assert.Equal(t, listNumbers(mock.documents), append(ids, resumed.ids...))
	}
}

func TestCheckReportsAFalseOrderOfTies(t *testing.T) {
	t.Parallel()
	mock := &timeAPI{end: endTotal, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), 10, 10)}
	entry := strings.Replace(mock.formatEntry(50), "type: time, next", "type: offset, next", 1)
	address := startAPI(t, mock.serve).url
	assert.Contains(t, runCheckOf(t, openConnector(t, address, entry+"orders_ties_by_id: true")), "change orders_ties_by_id: false")
	for index := range mock.documents {
		mock.documents[index].Number = index + 1
	}
	assert.Contains(t, runCheckOf(t, openConnector(t, address, entry)), "change orders_ties_by_id: true")
}
