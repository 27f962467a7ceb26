package client_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// The source hides its last rows from ranges, and its cursors reach few rows from either end. A probe would end before the last one.
func TestSecondWalkThatEndsAtAResultCapIsRepeatedInTheOppositeOrder(t *testing.T) {
	capped := newSourceProblem(api.SourceInvalidResponse)
	capped.Sources[0].IsResultCap = true
	for _, lastLine := range []api.ExportLine{{End: true}, {Error: capped}} {
		handler := apitest.NewHandler(4)
		handler.Rows[2].Fields = []byte(`{"time":"2024-03-01T08:00:00Z"}`)
		summary := &api.ExportSummary{Sources: []api.ExportedSource{{SourceExplanation: api.SourceExplanation{Source: "mail", Searched: true}}}}
		summary.Sources[0].ReadsByRanges = true
		replyWithRows := func(indexes ...int) http.HandlerFunc {
			var lines []any
			for _, index := range indexes {
				lines = append(lines, api.ExportLine{Row: &handler.Rows[index]}, api.ExportLine{PageToken: handler.Rows[index].ID})
			}
			return apitest.Reply(append(lines, lastLine)...)
		}
		handler.Intercept(apitest.Reply(api.ExportLine{Row: &handler.Rows[0]}, api.ExportLine{Row: &handler.Rows[1]}, api.ExportLine{End: true, Summary: summary}),
			replyWithRows(0), replyWithRows(2, 3))
		server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/sources" {
				apitest.Reply(api.SourceList{Sources: []api.SourceInfo{{Name: "mail", Sortable: true}}})(writer, request)
				return
			}
			handler.ServeHTTP(writer, request)
		}), client.Options{MaxAttempts: 1})
		var result *client.CatchUpResult
		for batch, err := range server.CatchUp(t.Context(), client.NewLedger(zebraRequest), client.CatchUpOptions{}) {
			require.NoError(t, err)
			result = batch.Result
		}
		assert.EqualValues(t, 4, result.AddedRowCount)
		assert.Empty(t, result.UncheckedSources)
		requests := handler.ListRequests()
		assert.Equal(t, api.OrderNewest, requests[len(requests)-1].Order)
	}
}

// serveCappedSource serves a source of sourceType whose ranges and whose order oldest give only rows[0]. newestLines is its order newest.
func serveCappedSource(t *testing.T, sourceType string, rows []api.Row, newestLines ...any) (_ *client.Client, orders *[]api.Order) {
	source := api.ExportedSource{SourceExplanation: api.SourceExplanation{Source: "mail", Searched: true}, Type: sourceType, ReadsByRanges: true}
	orders = new([]api.Order)
	return newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/sources" {
			apitest.Reply(api.SourceList{Sources: []api.SourceInfo{{Name: "mail", Sortable: true}}})(writer, request)
			return
		}
		var search api.SearchRequest
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&search))
		lines := []any{api.ExportLine{Row: &rows[0]}, api.ExportLine{End: true, Summary: &api.ExportSummary{Sources: []api.ExportedSource{source}}}}
		if *orders = append(*orders, search.Order); search.Order == api.OrderNewest {
			lines = newestLines
		}
		apitest.Reply(lines...)(writer, request)
	}), client.Options{MaxAttempts: 1}), orders
}

// The cap follows the only row with a time, so the walk in the order oldest has as many rows as the ranges gave.
func TestSecondWalkNoticesASilentResultCapAfterAllOtherMatches(t *testing.T) {
	rows := apitest.NewHandler(3).Rows
	rows[1].Fields, rows[2].Fields = []byte(`{"time":null}`), []byte(`{"time":"unknown"}`)
	var lines []any
	for _, index := range []int{2, 1, 0} {
		lines = append(lines, api.ExportLine{Row: &rows[index]}, api.ExportLine{PageToken: rows[index].ID})
	}
	// The rows after the first one with a time are not needed, so this failure is never read.
	lines = append(lines, api.ExportLine{Error: newSourceProblem(api.SourceTimeout)})
	for _, sourceType := range []string{"rest", "native", ""} {
		server, orders := serveCappedSource(t, sourceType, rows, lines...)
		ids, result, err := collectPass(t, server, client.NewLedger(zebraRequest))
		require.NoError(t, err)
		assert.Equal(t, []string{"0", "2", "1"}, ids)
		assert.Empty(t, result.UncheckedSources)
		assert.Equal(t, []api.Order{"", api.OrderOldest, api.OrderNewest}, *orders)
	}
}

func TestSecondWalkReadsADatabaseInOneOrder(t *testing.T) {
	server, orders := serveCappedSource(t, "postgres", apitest.NewHandler(1).Rows)
	_, result, err := collectPass(t, server, client.NewLedger(zebraRequest))
	require.NoError(t, err)
	assert.Empty(t, result.UncheckedSources)
	assert.Equal(t, []api.Order{"", api.OrderOldest}, *orders)
}

func TestOnlyTheMarkOfAFailureMakesItAResultCap(t *testing.T) {
	for _, isResultCap := range []bool{false, true} {
		failure := newSourceProblem(api.SourceInvalidResponse)
		if failure.Sources[0].IsResultCap = isResultCap; !isResultCap {
			failure.Sources[0].Detail = "an error rule says: as under a result cap; response.max_results is 2"
		}
		server, _ := serveCappedSource(t, "rest", apitest.NewHandler(1).Rows, api.ExportLine{Error: failure})
		_, result, err := collectPass(t, server, client.NewLedger(zebraRequest))
		require.NoError(t, err)
		assert.Equal(t, isResultCap, len(result.UncheckedSources) == 0)
	}
}
