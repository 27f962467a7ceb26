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
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// The source hides its last row from ranges, and its cursors reach one row from either end.
func TestSecondWalkThatEndsAtAResultCapIsRepeatedInTheOppositeOrder(t *testing.T) {
	capped := newSourceProblem(api.SourceInvalidResponse)
	capped.Sources[0].Detail = "its cursors end before its last row, as under a result cap"
	for _, lastLine := range []api.ExportLine{{End: true}, {Error: capped}} {
		handler := apitest.NewHandler(3)
		summary := &api.ExportSummary{Sources: []api.ExportedSource{{SourceExplanation: api.SourceExplanation{Source: "mail", Searched: true}}}}
		summary.Sources[0].ReadsByRanges = true
		replyWithRow := func(index int) http.HandlerFunc {
			return apitest.Reply(api.ExportLine{Row: &handler.Rows[index]}, api.ExportLine{PageToken: "a"}, lastLine)
		}
		handler.Intercept(apitest.Reply(api.ExportLine{Row: &handler.Rows[0]}, api.ExportLine{Row: &handler.Rows[1]}, api.ExportLine{End: true, Summary: summary}),
			replyWithRow(0), replyWithRow(2))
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
		assert.EqualValues(t, 3, result.AddedRowCount)
		assert.Empty(t, result.UncheckedSources)
		requests := handler.ListRequests()
		assert.Equal(t, api.OrderNewest, requests[len(requests)-1].Order)
	}
}

// The cap follows the only row with a time, so the walk in the order oldest has as many rows as the ranges gave.
func TestSecondWalkNoticesASilentResultCapAfterAllOtherMatches(t *testing.T) {
	knownbug.Run(t, "a checked source lacks its row without a time", func(t *testing.T) {
		rows := apitest.NewHandler(2).Rows
		summary := &api.ExportSummary{Sources: []api.ExportedSource{{SourceExplanation: api.SourceExplanation{Source: "mail", Searched: true}, ReadsByRanges: true}}}
		server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/sources" {
				apitest.Reply(api.SourceList{Sources: []api.SourceInfo{{Name: "mail", Sortable: true}}})(writer, request)
				return
			}
			var search api.SearchRequest
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&search))
			row := &rows[0]
			if search.Order == api.OrderNewest {
				row = &rows[1]
			}
			apitest.Reply(api.ExportLine{Row: row}, api.ExportLine{End: true, Summary: summary})(writer, request)
		}), client.Options{MaxAttempts: 1})
		ids, result, err := collectPass(t, server, client.NewLedger(zebraRequest))
		require.NoError(t, err)
		require.Contains(t, ids, rows[0].ID)
		assert.True(t, len(ids) == len(rows) || len(result.UncheckedSources) > 0, "a checked source lacks its row without a time")
	})
}
