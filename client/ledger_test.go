package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func collectIDs(t *testing.T, server *client.Client, request api.SearchRequest) (ids []string) {
	t.Helper()
	for row, err := range server.IterateRows(t.Context(), request) {
		require.NoError(t, err)
		ids = append(ids, row.ID)
	}
	return ids
}

func collectPass(t *testing.T, server *client.Client, known *client.Ledger) (ids []string, result *client.CatchUpResult, _ error) {
	for batch, err := range server.CatchUp(t.Context(), known, client.CatchUpOptions{}) {
		if err != nil {
			return ids, nil, err
		}
		for _, row := range batch.Rows {
			ids = append(ids, row.ID)
		}
		result = batch.Result
	}
	return ids, result, nil
}

func saveAndRead(t *testing.T, known *client.Ledger) *client.Ledger {
	t.Helper()
	var stored bytes.Buffer
	require.NoError(t, known.Save(&stored))
	assert.NotContains(t, stored.String(), "Invoice")
	loaded, err := client.ReadLedger(&stored, zebraRequest)
	require.NoError(t, err)
	return loaded
}

func TestIteratorsDropRepeatsAndNameTheirSourceOnce(t *testing.T) {
	handler := apitest.NewHandler(4)
	expected := slices.Clone(handler.Rows)
	handler.Rows[3].MayRepeat = true
	handler.Rows = append(handler.Rows, handler.Rows[3], handler.Rows[1], handler.Rows[2])
	var repeats []api.RecordReference
	server := newClient(t, handler, client.Options{OnRepeat: func(row api.RecordReference) { repeats = append(repeats, row) }})

	exported, err := collectExport(t.Context(), server)
	require.NoError(t, err)
	assert.Equal(t, expected, exported)
	assert.Equal(t, []api.RecordReference{expected[1].GetReference()}, repeats)
	assert.Equal(t, []string{"0", "1", "2", "3"}, collectIDs(t, server, zebraRequest))
	assert.Len(t, collectIDs(t, server.WithLedger(nil), zebraRequest), 7)
}

func TestMarkStaysIfTheLedgerLacksTheStartOfTheWalk(t *testing.T) {
	handler := apitest.NewHandler(4)
	handler.Rows[3].MayRepeat = true
	for row, err := range newClient(t, handler, client.Options{}).IterateRows(t.Context(), api.SearchRequest{PageToken: apitest.FormatToken(3)}) {
		require.NoError(t, err)
		assert.True(t, row.MayRepeat)
	}
}

func TestRevisitedPageKeepsItsRows(t *testing.T) {
	known := client.NewLedger(zebraRequest)
	server := newClient(t, apitest.NewHandler(7), client.Options{}).WithLedger(known)
	assert.Len(t, collectIDs(t, server, zebraRequest), 7)
	assert.Len(t, collectIDs(t, server, api.SearchRequest{PageToken: apitest.FormatToken(3)}), 4)
	assert.Len(t, collectIDs(t, server, zebraRequest), 7)
}

func TestRowThatWasNotYieldedIsNotInTheLedger(t *testing.T) {
	known := client.NewLedger(zebraRequest)
	server := newClient(t, apitest.NewHandler(3), client.Options{}).WithLedger(known)
	for _, err := range server.IterateRows(t.Context(), zebraRequest) {
		require.NoError(t, err)
		break
	}
	ids, _, err := collectPass(t, server, known)
	require.NoError(t, err)
	assert.Equal(t, []string{"1", "2"}, ids)
}

func TestRestartRepeatsNoRowAndKeepsAnotherUnderAKnownID(t *testing.T) {
	for code, expected := range map[api.SourceCode][]string{api.SourceChanged: {"1", "3"}, api.SourceReconfigured: {"1", "3"}} {
		handler, known := apitest.NewHandler(4), client.NewLedger(zebraRequest)
		server := newClient(t, handler, client.Options{MaxAttempts: 1})
		handler.Intercept(nil, apitest.Reply(newSourceProblem(code)))
		for _, err := range server.WithLedger(known).IteratePages(t.Context(), zebraRequest) {
			require.NoError(t, err)
			known = saveAndRead(t, known)
			break
		}
		request := api.SearchRequest{PageToken: known.GetNextPageToken()}
		for _, err := range server.WithLedger(known).IteratePages(t.Context(), request) {
			require.Error(t, err)
		}
		handler.Rows = slices.Concat(handler.Rows[:3], handler.Rows)
		handler.Rows[4].Fields = json.RawMessage(`{"subject":"another"}`)
		request.RestartSources = []string{"mail"}
		assert.Equal(t, expected, collectIDs(t, server.WithLedger(known), request), code)
	}
}

func TestForeignOrDamagedLedgerIsRefused(t *testing.T) {
	known, otherRequest := client.NewLedger(zebraRequest), api.SearchRequest{Query: apitest.Query, Sources: []string{"mail"}}
	var stored bytes.Buffer
	require.NoError(t, known.Save(&stored))
	_, err := client.ReadLedger(bytes.NewReader(stored.Bytes()), otherRequest)
	require.ErrorIs(t, err, client.ErrForeignLedger)
	_, err = client.ReadLedger(bytes.NewReader(stored.Bytes()[:stored.Len()-1]), zebraRequest)
	require.ErrorIs(t, err, client.ErrLedgerDamaged)
	_, err = client.ReadLedger(bytes.NewReader([]byte("notes")), zebraRequest)
	require.ErrorIs(t, err, client.ErrLedgerFormat)
	for _, err = range newClient(t, apitest.NewHandler(1), client.Options{}).WithLedger(known).IterateRows(t.Context(), otherRequest) {
		require.ErrorIs(t, err, client.ErrForeignLedger)
	}
}

// summarizeSources makes the export streams of handler end with a summary in which the source "mail" was searched.
func summarizeSources(handler *apitest.Handler) http.Handler {
	handler.Sources = []api.ExportedSource{{SourceExplanation: api.SourceExplanation{Source: "mail", Searched: true}}}
	return handler
}

func TestInterruptedPassResumesAndHoldsNewMailUntilItsEnd(t *testing.T) {
	newMail := func(id string, messageID int) api.Row {
		return api.Row{Source: "mail", ID: id, Fields: fmt.Appendf(nil, `{"message_id":"%d","uid_validity":7}`, messageID)}
	}
	for _, isSaved := range []bool{false, true} {
		handler, known := apitest.NewHandler(0), client.NewLedger(zebraRequest)
		stored := []api.Row{newMail("moved", 1), newMail("copied", 2), newMail("deleted", 3)}
		for _, row := range stored {
			known.Add(row)
		}
		handler.Rows = []api.Row{newMail("move", 1), newMail("copy", 2), {Source: "chat", ID: "new", Fields: []byte("{}")}, stored[1]}
		server := newClient(t, summarizeSources(handler), client.Options{MaxAttempts: 1})
		handler.Intercept(apitest.Reply(append(handler.ListExportLines(0)[:apitest.BatchSize+1], api.ExportLine{Error: newSourceProblem(api.SourceTimeout)})...))
		ids, _, err := collectPass(t, server, known)
		require.Error(t, err)
		assert.Equal(t, []string{"new"}, ids)
		if isSaved {
			known = saveAndRead(t, known)
		}
		ids, result, err := collectPass(t, server, known)
		require.NoError(t, err)
		assert.Equal(t, []string{"copy"}, ids)
		assert.Equal(t, !isSaved, handler.ListRequests()[1].PageToken != "")
		assert.Equal(t, map[string]int64{"mail": 1}, result.MissingRowCounts)
		assert.EqualValues(t, 1, result.MovedRowCount)
		assert.Equal(t, []bool{false, false, true}, []bool{known.IsMissing(stored[0]), known.IsMissing(stored[1]), known.IsMissing(stored[2])})
	}
}

func TestRowsThatShareAnIDAreAllDelivered(t *testing.T) {
	newRow := func(text string) api.Row {
		return api.Row{Source: "mail", ID: "1", Fields: fmt.Appendf(nil, `{"text":%q}`, text)}
	}
	markRow := func(row api.Row) api.Row { row.MayRepeat = true; return row }
	handler, known := apitest.NewHandler(0), client.NewLedger(zebraRequest)
	handler.Rows = []api.Row{newRow("a"), newRow("b"), newRow("a"), newRow("b")}
	server := newClient(t, summarizeSources(handler), client.Options{})
	for _, each := range []*client.Client{server, server.WithLedger(known)} {
		rows, err := collectExport(t.Context(), each)
		require.NoError(t, err)
		assert.Equal(t, []api.Row{newRow("a"), markRow(newRow("b"))}, rows)
	}
	handler.Rows = []api.Row{newRow("c"), newRow("b"), newRow("a")}
	for _, expected := range [][]api.Row{{markRow(newRow("c"))}, nil} {
		var added []api.Row
		for batch, err := range server.CatchUp(t.Context(), known, client.CatchUpOptions{}) {
			require.NoError(t, err)
			added = append(added, batch.Rows...)
		}
		assert.Equal(t, expected, added)
		known = saveAndRead(t, known)
	}
}

func TestPassAddsAnotherRecordOnlyAfterTheIDsAreRedefined(t *testing.T) {
	handler, known := apitest.NewHandler(1), client.NewLedger(zebraRequest)
	server := newClient(t, summarizeSources(handler), client.Options{})
	var addedCounts []int
	for index, remark := range []string{"", "#ids:0a1b2c3d", "#ids:0a1b2c3d", "#ids:1a1b2c3d"} {
		handler.SourceList[1].Scope = "the table a" + remark
		handler.Rows[0].Fields = fmt.Appendf(nil, `{"subject":"version %d"}`, index)
		ids, _, err := collectPass(t, server, known)
		require.NoError(t, err)
		addedCounts, known = append(addedCounts, len(ids)), saveAndRead(t, known)
	}
	assert.Equal(t, []int{1, 0, 0, 1}, addedCounts)
}
