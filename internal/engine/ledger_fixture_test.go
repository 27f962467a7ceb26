package engine

import (
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
)

// engineTransport answers the requests of a client from an engine, without a socket.
type engineTransport struct{ node *Engine }

func (e engineTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	encoder, ctx := json.NewEncoder(recorder), request.Context()
	var body api.SearchRequest
	_ = json.NewDecoder(request.Body).Decode(&body) // A GET has no body.
	var err error
	switch request.URL.Path {
	case "/v1/sources":
		err = encoder.Encode(e.node.ListSources(Caller{}))
	case "/v1/search":
		var page *Page
		if page, err = e.node.Search(ctx, Caller{}, &body); err == nil {
			defer page.Release()
			_, err = recorder.Write(page.AppendJSON(nil))
		}
	case "/v1/export":
		summary := new(api.ExportSummary)
		err = e.node.Export(ctx, Caller{}, &body, func(page *Page) error {
			summary.Sources, summary.UnverifiedSources = page.ExportedSources, page.UnverifiedSources
			_, err := recorder.Write(page.AppendExportLines(nil))
			return err
		})
		problem, _ := errors.AsType[*api.Problem](err)
		err = encoder.Encode(api.ExportLine{End: err == nil, Summary: summary, Error: problem})
	}
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		recorder.WriteHeader(problem.Status)
		err = encoder.Encode(problem)
	}
	return recorder.Result(), err
}

// ledgerWalk is a user of the Go client who keeps a ledger.
type ledgerWalk struct {
	*testing.T
	server *client.Client
	ledger *client.Ledger
	// request leads to the next page. It is zero at the end.
	request api.SearchRequest
	// rows holds every row that the client has delivered, and repeatingSources the sources that it has named.
	rows             []api.Row
	repeatingSources []string
	restartCount     int
}

func newLedgerWalk(t *testing.T, node *Engine, request api.SearchRequest) *ledgerWalk {
	t.Helper()
	w := &ledgerWalk{T: t, ledger: client.NewLedger(request), request: request}
	server, err := client.New("http://node.test", client.Options{
		HTTPClient: &http.Client{Transport: engineTransport{node}}, MaxAttempts: 1,
		OnRepeat: func(row api.RecordReference) { w.repeatingSources = append(w.repeatingSources, row.Source) },
	})
	require.NoError(t, err)
	w.server = server.WithLedger(w.ledger)
	return w
}

func (w *ledgerWalk) isAtEnd() bool { return w.request.Query+w.request.PageToken == "" }

func (w *ledgerWalk) fetchPage(pageSize int) (*api.Page, error) {
	w.request.PageSize = &pageSize
	for page, err := range w.server.IteratePages(w.Context(), w.request) {
		if err == nil {
			w.rows, w.request = append(w.rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
		}
		return page, err
	}
	return nil, errors.New("the iteration has no page")
}

// readPage restarts a source that has lost its position.
func (w *ledgerWalk) readPage(pageSize int) *api.Page {
	w.Helper()
	page, err := w.fetchPage(pageSize)
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && len(api.ListLostSources(problem.Sources)) > 0 {
		w.request.RestartSources = api.ListLostSources(problem.Sources)
		w.restartCount++
		page, err = w.fetchPage(pageSize)
	}
	require.NoError(w, err)
	return page
}

// readRows reads rowCount further rows, in the pages of bookmarkAfter.
func (w *ledgerWalk) readRows(rowCount int) {
	w.Helper()
	for rowCount > 0 {
		rowCount -= len(w.readPage(min(rowCount, api.MaxPageSize)).Rows)
	}
}

// readTurns reads the pages of bookmarkAfterTurns.
func (w *ledgerWalk) readTurns(rowCount, sourceCount int) {
	w.Helper()
	w.readRows((rowCount - 20) * sourceCount)
	w.readPage(10 * sourceCount)
	w.readPage(10 * sourceCount)
}

func (w *ledgerWalk) readToEnd(pageSize int) {
	w.Helper()
	for pageCount := 0; !w.isAtEnd(); pageCount++ {
		require.Less(w, pageCount, maxTestPages, "walk did not end")
		w.readPage(pageSize)
	}
}

// readUntilError returns the error that ends the walk.
func (w *ledgerWalk) readUntilError(pageSize, maxPageCount int) error {
	w.Helper()
	for range maxPageCount {
		if _, err := w.fetchPage(pageSize); err != nil || w.isAtEnd() {
			return err
		}
	}
	require.FailNow(w, "walk did not end")
	return nil
}

func (w *ledgerWalk) catchUp() (result *client.CatchUpResult) {
	w.Helper()
	for batch, err := range w.server.CatchUp(w.Context(), w.ledger, client.CatchUpOptions{}) {
		require.NoError(w, err)
		w.rows, result = append(w.rows, batch.Rows...), batch.Result
	}
	return result
}

// requireEachRowOnce runs a pass. It requires that the client has delivered each of presentNames, no row twice and none
// with a mark, and that the pass has counted every other delivered row as missing.
func (w *ledgerWalk) requireEachRowOnce(presentNames ...[]string) *client.CatchUpResult {
	w.Helper()
	result, isSurplus := w.catchUp(), map[string]bool{}
	for index, name := range listRowNames(w.rows) {
		require.False(w, isSurplus[name], "%s repeats", name)
		require.False(w, w.rows[index].MayRepeat, "%s is marked", name)
		isSurplus[name] = true
	}
	for _, name := range slices.Concat(presentNames...) {
		require.True(w, isSurplus[name], "%s is lost", name)
		delete(isSurplus, name)
	}
	var missingCount int64
	for count := range maps.Values(result.MissingRowCounts) {
		missingCount += count
	}
	require.EqualValues(w, len(isSurplus), missingCount, "missing rows")
	return result
}
