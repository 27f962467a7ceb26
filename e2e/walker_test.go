package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

const (
	// progressTimeout only ends a test that would otherwise hang.
	progressTimeout = 60 * time.Second
	retryDelay      = 50 * time.Millisecond
	// maxPageCount ends a walk that would otherwise never end.
	maxPageCount = 20_000
	// maxEmptyPageCount ends it sooner if it delivers no row.
	maxEmptyPageCount = 200
)

// walker pages through one search on random nodes. The oracle checks every reply.
type walker struct {
	t      *testing.T
	client *apiclient.Client
	oracle *oracle.Oracle
	search *oracle.Search

	pageSize        int
	allowIncomplete bool
	// restartSources goes into the next request.
	restartSources []string
	// faultySources names the sources into which the test has injected a fault so far.
	faultySources []string

	token          string
	state          oracle.State
	isAtEnd        bool
	pageCount      int
	emptyPageCount int
	stopReasons    map[api.StopReason]int
}

func (c *testCluster) startWalk(t *testing.T, definition oracle.Definition, pageSize int) *walker {
	t.Helper()
	search, err := c.oracle.Compile(definition)
	require.NoError(t, err)
	client := apiclient.New(c.ListEngineURLs(), apiclient.Timeouts{Attempt: progressTimeout, Page: progressTimeout}, apiclient.NewTransport())
	t.Cleanup(client.Close)
	return &walker{t: t, client: client, oracle: c.oracle, search: search, pageSize: pageSize, state: search.NewState(), stopReasons: map[api.StopReason]int{}}
}

// fetchPage sends one request, and advances if the reply is a page.
func (w *walker) fetchPage() *apiclient.Reply {
	w.t.Helper()
	require.False(w.t, w.isAtEnd, "the walk has ended after %d rows", w.state.RowOffset)
	request := w.buildRequest()
	return w.checkReply(request, w.client.Search(w.t.Context(), request))
}

func (w *walker) buildRequest() *api.SearchRequest {
	request := w.search.BuildRequest(w.token)
	request.PageSize, request.AllowIncomplete = &w.pageSize, w.allowIncomplete
	request.RestartSources, w.restartSources = w.restartSources, nil
	return request
}

// exportRows streams the rest of the walk, and returns the refusal that ends the stream early, if any.
func (w *walker) exportRows() (problem *api.Problem) {
	w.t.Helper()
	request := w.buildRequest()
	for reply := range w.client.Export(w.t.Context(), request) {
		problem = w.checkReply(request, reply).Problem
		request = &api.SearchRequest{PageToken: w.token}
	}
	return problem
}

// checkReply requires every row that no change of the test has touched so far.
func (w *walker) checkReply(request *api.SearchRequest, reply *apiclient.Reply) *apiclient.Reply {
	w.t.Helper()
	reply.LastVersion = w.oracle.GetVersion()
	require.Empty(w.t, reply.Failure)
	next, violation := w.search.CheckReply(w.state, request, reply)
	require.Nil(w.t, violation, "%v", violation)
	w.requireCause(reply)
	if page := reply.Page; page != nil {
		w.token, w.state, w.isAtEnd = page.NextPageToken, next, page.NextPageToken == ""
		w.stopReasons[page.StopReason]++
		w.pageCount++
		if w.emptyPageCount++; len(page.Rows) > 0 || !page.Complete {
			w.emptyPageCount = 0
		}
		require.Less(w.t, w.emptyPageCount, maxEmptyPageCount, "no row after row offset %d, with stop_reason %s", w.state.RowOffset, page.StopReason)
		require.Less(w.t, w.pageCount, maxPageCount)
	}
	return reply
}

// requireCause rejects overloaded, since no test of a walker fills a node's memory, and a failure that the test has not caused.
// The oracle has checked the lost positions of sources that change.
func (w *walker) requireCause(reply *apiclient.Reply) {
	w.t.Helper()
	if reply.Problem != nil {
		require.NotEqual(w.t, api.CodeOverloaded, reply.Problem.Code, reply.Problem.Detail)
	}
	for _, failure := range reply.ListFailures() {
		if reply.LastVersion == 0 || !oracle.IsLostPosition(failure.Code) {
			require.Contains(w.t, w.faultySources, failure.Source, "a source without a fault is named: %+v", failure)
		}
	}
}

// fetchPages fetches pageCount pages, or all that remain. None may be refused.
func (w *walker) fetchPages(pageCount int) {
	w.t.Helper()
	for index := 0; index < pageCount && !w.isAtEnd; index++ {
		require.Nil(w.t, w.fetchPage().Problem)
	}
}

// fetchRows advances to exactly rowOffset, by the largest pages.
func (w *walker) fetchRows(rowOffset int) {
	w.t.Helper()
	defer func(pageSize int) { w.pageSize = pageSize }(w.pageSize)
	for int(w.state.RowOffset) < rowOffset {
		w.pageSize = min(rowOffset-int(w.state.RowOffset), api.MaxPageSize)
		require.Nil(w.t, w.fetchPage().Problem)
	}
}

func (w *walker) fetchRemainingPages() {
	w.t.Helper()
	w.fetchPages(maxPageCount)
}

// fetchUntilRefused returns the first refusal. The walk must not end before it.
func (w *walker) fetchUntilRefused() *api.Problem {
	w.t.Helper()
	for {
		if problem := w.fetchPage().Problem; problem != nil {
			return problem
		}
	}
}

// finishAfterRecovery walks to the end. It repeats refused requests, because a node may avoid a source for a
// while after it has recovered.
func (w *walker) finishAfterRecovery() {
	w.t.Helper()
	for deadline := time.Now().Add(progressTimeout); !w.isAtEnd; {
		if reply := w.fetchPage(); reply.Page == nil || reply.Page.StopReason == api.StopUnavailable {
			require.True(w.t, time.Now().Before(deadline), "the walk did not recover: %+v", reply.Problem)
			time.Sleep(retryDelay)
		}
	}
}
