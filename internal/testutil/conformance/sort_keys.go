package conformance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

// probeCounter counts the requests for keys only. A search sends those only to learn where rows without a time are.
type probeCounter struct {
	source.Connector
	probeCount atomic.Int64
}

func (c *probeCounter) Unwrap() source.Connector { return c.Connector }

func (c *probeCounter) FetchPage(
	ctx context.Context, request source.PageRequest, yield func(*source.Row) error,
) (source.Cursor, error) {
	if request.OmitsContent {
		c.probeCount.Add(1)
	}
	return c.Connector.FetchPage(ctx, request, yield)
}

// sortKeyCheck compares the walks of one route to a source with the source's own order.
type sortKeyCheck struct {
	suite     *suite
	connector source.Connector
	node      *engine.Engine
	// rows holds the matches in the order of request.
	rows    []Row
	request api.SearchRequest
}

// CheckSortKeys holds a subject to source.Capabilities.SuppliesSortKeys. It walks each query in every order, from the
// first row, from each of its start times and backward, with and without a gateway. The entry must have hedging: off.
func CheckSortKeys(t *testing.T, subject Subject, startTimesByQuery map[string][]time.Time) {
	s, direct := &suite{Subject: subject}, subject.OpenConnector(t)
	capabilities := direct.Capabilities()
	request := source.PageRequest{Order: source.OrderOldest, UsesContract: true, KeyRules: source.KeyRulesTruncatedTime}
	oldest := ReadRows(t, direct, request)
	require.True(t, slices.IsSortedFunc(oldest, func(left, right Row) int { return compareTimes(t, left, right) }),
		"oldest ascends by time, after the rows without one: %s", listJSON(oldest))

	connectorByRoute := map[string]source.Connector{"direct": direct, "gateway": StartGateway(t, direct).OpenConnector(t)}
	for route, connector := range connectorByRoute {
		require.True(t, new(connector.Capabilities()).SuppliesSortKeys(), route)
		check := sortKeyCheck{suite: s, connector: connector, node: s.newEngine(t, generateKeyRing(t), connector)}
		for text, startTimes := range startTimesByQuery {
			check.rows = selectRows(slices.Clone(oldest), BindQuery(t, text, capabilities.Schema))
			require.NotEmpty(t, check.rows, text)
			interleaved := walkPages(t, []*engine.Engine{check.node}, api.SearchRequest{Query: text, PageSize: new(4)})
			assert.ElementsMatch(t, ListIDs(check.rows), interleaved, "%s, %s, interleave", route, text)
			for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
				check.request = api.SearchRequest{Query: text, Order: order}
				t.Run(fmt.Sprint(route, ",", text, ",", order), func(t *testing.T) { check.run(t, startTimes) })
				slices.Reverse(check.rows)
			}
		}
	}
}

// compareTimes sorts a row without a time first. It fails the test for an unreadable time.
func compareTimes(t *testing.T, left, right Row) int {
	leftTime, leftHasTime, err := left.GetTime()
	require.NoError(t, err, "%s", left.JSON)
	rightTime, rightHasTime, err := right.GetTime()
	require.NoError(t, err, "%s", right.JSON)
	switch {
	case leftHasTime == rightHasTime:
		return leftTime.Compare(rightTime)
	case leftHasTime:
		return 1
	default:
		return -1
	}
}

func (c sortKeyCheck) run(t *testing.T, startTimes []time.Time) {
	expected := ListIDs(c.rows)
	c.request.PageSize = new(3)
	require.Zero(t, c.countProbes(t, expected), c.describeRequest())
	_, last := c.readForward(t, c.request)
	require.Equal(t, expected, c.readAround(t, api.SearchRequest{PageToken: last.PageToken}), c.describeRequest())
	for index, startTime := range startTimes {
		// A page or a full reply ends between rows that the source sorts by different values, and shows with one time.
		for _, pageSize := range []int{1, 50} {
			c.request.PageSize, c.request.StartTime = &pageSize, startTime.Format(time.RFC3339Nano)
			ids, _ := c.readForward(t, c.request)
			require.Equal(t, expected[c.findStartIndex(startTime):], ids, c.describeRequest())
		}
		c.request.PageSize = new([]int{2, 7}[index%2])
		// One request reads the start of the rows without a time, if those end the order.
		require.LessOrEqual(t, c.countProbes(t, expected[c.findStartIndex(startTime):]), 1, c.describeRequest())
		require.Equal(t, expected, c.readAround(t, c.request), c.describeRequest())
	}
}

func (c sortKeyCheck) describeRequest() string {
	return fmt.Sprintf("page_size %d, start_time %q", *c.request.PageSize, c.request.StartTime)
}

// countProbes requires a walk of request with expectedIDs. It uses a new node, which no earlier request can outlive.
func (c sortKeyCheck) countProbes(t *testing.T, expectedIDs []string) int {
	counter := &probeCounter{Connector: c.connector}
	c.node = c.suite.newEngine(t, generateKeyRing(t), counter)
	ids, _ := c.readForward(t, c.request)
	require.Equal(t, expectedIDs, ids, c.describeRequest())
	return int(counter.probeCount.Load())
}

func (c sortKeyCheck) findStartIndex(startTime time.Time) int {
	for index, row := range c.rows {
		rowTime, hasTime, _ := row.GetTime()
		if c.request.Order == api.OrderOldest && hasTime && !rowTime.Before(startTime) ||
			c.request.Order == api.OrderNewest && (!hasTime || !rowTime.After(startTime)) {
			return index
		}
	}
	return len(c.rows)
}

// readPage requires a page without a marked row or an unverified source.
func (c sortKeyCheck) readPage(t *testing.T, request api.SearchRequest) (ids []string, _ api.PageInfo) {
	page, err := c.node.Search(t.Context(), engine.Caller{}, &request)
	require.NoError(t, err, c.describeRequest())
	defer page.Release()
	require.Empty(t, page.UnverifiedSources)
	for _, row := range page.Rows {
		require.False(t, row.MayRepeat || row.Late, "row %s, %s", row.ID, c.describeRequest())
		ids = append(ids, row.ID)
	}
	return ids, page.PageInfo
}

func (c sortKeyCheck) readForward(t *testing.T, request api.SearchRequest) (_ []string, last api.PageInfo) {
	ids := []string{}
	for range maxRequestCount {
		pageIDs, info := c.readPage(t, request)
		if ids = append(ids, pageIDs...); info.NextPageToken == "" {
			return ids, info
		}
		request = api.SearchRequest{PageToken: info.NextPageToken}
	}
	require.FailNow(t, "the walk does not end")
	return nil, last
}

// readAround returns the ids of all pages before the page of request, of that page, and of those after it.
func (c sortKeyCheck) readAround(t *testing.T, request api.SearchRequest) []string {
	ids, _ := c.readForward(t, request)
	_, info := c.readPage(t, request)
	for info.NoPreviousReason == api.NoPreviousScanning {
		_, info = c.readPage(t, api.SearchRequest{PageToken: info.NextPageToken})
	}
	for info.PreviousPageToken != "" {
		var pageIDs []string
		pageIDs, info = c.readPage(t, api.SearchRequest{PageToken: info.PreviousPageToken})
		for info.StopReason == api.StopRecovering {
			pageIDs, info = c.readPage(t, api.SearchRequest{PageToken: info.NextPageToken})
		}
		ids = slices.Concat(pageIDs, ids)
		require.LessOrEqual(t, len(ids), len(c.rows), "the previous pages repeat rows: %v", ids)
	}
	require.Empty(t, info.NoPreviousReason)
	return ids
}
