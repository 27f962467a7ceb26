package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// readCappedAPI returns a walk of mock, under a declared result cap of 100, that has ended or was refused.
func readCappedAPI(t *testing.T, mock *hidingAPI, style string, order api.Order) *pageReader {
	mock.resultCap = 100
	entry := sortedEntry{style: style, ordersTiesByID: true, response: ", max_results: 100", settings: "null_keys: none"}
	reader := newPageReader(order, 200)
	reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, entry.format()}))
	return reader
}

func TestHiddenRowsBeforeADeclaredResultCapEndNoRange(t *testing.T) {
	t.Parallel()
	for _, style := range []string{"keyset", "time"} {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			for seed := range uint64(3) {
				mock := newHidingAPI(300, 40, 20, hideOneRowInFive(seed))
				reader := readCappedAPI(t, mock, style, order)
				require.NoError(t, reader.err)
				reader.requireNoSilentFault(t, mock.listVisibleIDs())
			}
		}
	}
}

func TestDeletionDuringItsProbeHidesNoDeclaredResultCap(t *testing.T) {
	t.Parallel()
	mock := newHidingAPI(300, 40, 20, hideOneRowInFive(0))
	mock.resultCap = 100
	// Each request in the opposite order deletes the first row, which shifts the last reply before the cap.
	serve := func(writer http.ResponseWriter, request *http.Request) any {
		if request.FormValue("sort") == "desc" {
			mock.rows = mock.rows[1:]
		}
		return mock.serve(writer, request)
	}
	opened := openConnector(t, startAPI(t, serve).url, sortedEntry{style: "keyset", ordersTiesByID: true, response: ", max_results: 100", settings: "null_keys: none"}.format())
	request := source.PageRequest{Order: source.OrderOldest, Limit: 20, Cursor: source.NewCursor("85"), UsesRangeCursors: true}
	_, err := opened.FetchPage(t.Context(), request, func(*source.Row) error { return nil })
	require.ErrorContains(t, err, "result cap")
}

func TestHiddenRowBeforeADeclaredResultCapEndsNoOffsetList(t *testing.T) {
	knownbug.Run(t, "ends at the result cap", func(t *testing.T) {
		const entry = `max_page_size: 20
request: {credentials_check: none, query: {limit: "{limit}", offset: "{offset}"}}
paging: {type: offset, has_more: more}
response: {rows: rows, max_results: 100}
fields: {time: {type: time}}
`
		mock := newHidingAPI(300, 1, 20, hideIDRange(100, 100))
		mock.resultCap = 100
		reader := newPageReader(api.OrderInterleave, 200)
		reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, entry}))
		require.True(t, reader.err != nil || len(reader.ids) == 299, "the walk ends at the result cap")
	})
}

func TestRunOfHiddenRowsUpToADeclaredResultCapEndsNoRange(t *testing.T) {
	knownbug.Run(t, "ends at the result cap", func(t *testing.T) {
		entry := strings.Replace(formatEmptyPageEntry("time", true), "max_results: none", "max_results: 100", 1)
		for firstID := 81; firstID <= 90; firstID++ {
			mock := newHidingAPI(300, 40, 20, hideIDRange(firstID, firstID+29))
			mock.resultCap = 100
			reader := newPageReader(api.OrderOldest, 13)
			reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, entry}))
			require.True(t, reader.err != nil || len(reader.ids) >= len(mock.listVisibleIDs()), "the walk ends at the result cap")
		}
	})
}
