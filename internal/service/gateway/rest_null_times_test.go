package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// readBothDirections returns the rows of the pages before the page of request, of that page, and of the pages after it.
// firstPage is the page that has no previous one.
func (f *restFederation) readBothDirections(t *testing.T, request api.SearchRequest) (names []string, firstPage *engine.Page) {
	start := f.readPage(t, request)
	firstPage = start
	f.rows = nil
	if start.PreviousPageToken != "" {
		f.isBackward = true
		firstPage = f.readPages(t, api.SearchRequest{PageToken: start.PreviousPageToken}, getPreviousToken)
		slices.Reverse(f.rows)
	}
	f.isBackward = false
	f.addPage(start)
	if start.NextPageToken != "" {
		f.readPages(t, api.SearchRequest{PageToken: start.NextPageToken}, getNextToken)
	}
	return formatRows(f.rows), firstPage
}

// The pages on both sides of a bookmark or a start time hold the rows of the forward walk, wherever each API sorts null times.
func TestRESTNavigationAmongNullTimes(t *testing.T) {
	runRESTSeeds(t, nil, checkNavigationAmongNullTimes)
}

func checkNavigationAmongNullTimes(t *testing.T, random *rand.Rand) {
	var entries, names []string
	isDeclared := true
	for sourceIndex := range 1 + random.IntN(3) {
		drawn := drawStaticAPI(random, pickValue(random, "offset", "page", "cursor", "link"))
		drawn.nullOrder = pickValue(random, "smallest", "largest", "first", "last")
		drawn.nullRunLength = pickValue(random, 0, 1, 5, 25)
		drawn.rowCount = drawn.nullRunLength + pickValue(random, 2, 10, 40)
		nullKeys := map[string]string{"smallest": "first", "largest": "last"}[drawn.nullOrder]
		if drawn.nullRunLength == 0 && !drawn.hasNullTimes {
			nullKeys = "none"
		}
		isDeclared = isDeclared && nullKeys != ""
		entry, hasGateway := drawn.serve(t)+"orders_ties_by_id: true\nnull_keys: "+nullKeys+"\n", random.IntN(3) == 0
		if hasGateway {
			entry = startGateway(t, "source_timeout: 1m", entry).entry
		}
		t.Logf("gateway %t, %+v", hasGateway, drawn)
		entries = append(entries, entry)
		for index := range drawn.rowCount {
			names = append(names, fmt.Sprint(formatSourceName(sourceIndex), "/", drawn.firstID+index))
		}
	}
	f := &restFederation{node: newEngine(t, entries...), random: random}
	request := api.SearchRequest{Query: "*", Order: pickValue(random, api.OrderOldest, api.OrderNewest), PageSize: new(1 + random.IntN(len(names)-1))}
	t.Logf("order %s, page size %d", request.Order, *request.PageSize)
	expected, _ := f.readBothDirections(t, request)
	require.ElementsMatch(t, names, expected)
	checkPagesAround := func(request api.SearchRequest) {
		actual, firstPage := f.readBothDirections(t, request)
		start := 0
		if firstPage.NoPreviousReason != "" { // docs/guides/navigation.md: Previous needs null times at opposite ends of the two orders.
			require.False(t, isDeclared, "no_previous_reason is %s", firstPage.NoPreviousReason)
			start = max(len(expected)-len(actual), 0)
		}
		require.Equal(t, strings.Join(expected[start:], " "), strings.Join(actual, " "), "start_time %q, no_previous_reason %q", request.StartTime, firstPage.NoPreviousReason)
	}
	secondPage := api.SearchRequest{PageToken: f.readPage(t, request).NextPageToken, PageSize: new(3)}
	checkPagesAround(secondPage)
	request.StartTime = restBaseTime.Add(pickValue(random, -100_000*time.Hour, 0, time.Second, 5*time.Hour, 100_000*time.Hour)).Format(time.RFC3339)
	if isDeclared {
		checkPagesAround(request)
		return
	}
	_, err := f.node.Search(t.Context(), engine.Caller{}, &request)
	require.ErrorContains(t, err, "null_keys")
}

func TestDeclaredSourceWithoutAnyTimeKeepsItsRankBehindAGateway(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	serve := func(nullRunLength, rowCount int) string {
		drawn := drawStaticAPI(random, "offset")
		drawn.nullOrder, drawn.nullRunLength, drawn.rowCount, drawn.hasNullTimes = "largest", nullRunLength, rowCount, false
		return drawn.serve(t) + "orders_ties_by_id: true\nnull_keys: last\n"
	}
	timed, timeless := serve(0, 4), serve(1, 1)
	request := api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(2)}
	direct := &restFederation{node: newEngine(t, timed, timeless), random: random}
	expected, _ := direct.readBothDirections(t, request)
	require.Len(t, expected, 5)
	routed := &restFederation{node: newEngine(t, timed, startGateway(t, "source_timeout: 1m", timeless).entry), random: random}
	actual, _ := routed.readBothDirections(t, api.SearchRequest{PageToken: routed.readPage(t, request).NextPageToken})
	require.Equal(t, expected, actual)
}
