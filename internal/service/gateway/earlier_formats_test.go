package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// searchIDs returns the ids of the reply to body on path, as a JSON array.
func (g *runningGateway) searchIDs(t *testing.T, path, body string) string {
	recorder := httptest.NewRecorder()
	g.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, g.url+path, strings.NewReader(body)))
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
	return gjson.Get(recorder.Body.String(), "rows.#.id").Raw
}

func TestWalkOfFormat1KeepsItsMatchingRules(t *testing.T) {
	remote := startGateway(t, "", serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"rows":[{"id":"1","from":"dana@example.com"},{"id":"2","from":"Dana <dana@example.com>"}],"next_cursor":null}`)
	}), "fields: {from: {type: keyword}}"))
	const body = `{"filter":{"field":"from","op":"eq","value":"dana@example.com"},"limit":9,"progress_markers":true,"any_order":%t}`
	assert.JSONEq(t, `["1"]`, remote.searchIDs(t, "/mail/search", fmt.Sprintf(body, false)))
	assert.JSONEq(t, `["1","2"]`, remote.searchIDs(t, "/mail/search", fmt.Sprintf(body, true)))
}

// earlierNodeRequest resumes a position without a cursor. Nodes of token formats 2 and 3 send the same bytes.
const earlierNodeRequest = `{"limit":2,"progress_markers":true,"any_order":true}`

func TestEarlierNodeGetsTheOrderOfTheGatewayThatPrintedItsEntry(t *testing.T) {
	remote := startGateway(t, "", addTimePushdown.Replace(serveCases(t)))
	assert.JSONEq(t, `["000","001"]`, remote.searchIDs(t, "/cases/search", earlierNodeRequest))
	assert.JSONEq(t, `["050","023"]`, remote.searchIDs(t, "/cases/search/v2", earlierNodeRequest))
}

func TestEarlierNodeWithAnOlderEntryGetsTheOrderOfAFormat3Gateway(t *testing.T) {
	knownbug.Run(t, "the order of the stream changed", func(t *testing.T) {
		remote := startGateway(t, "", addTimePushdown.Replace(serveCases(t)))
		assert.JSONEq(t, `["050","023"]`, remote.searchIDs(t, "/cases/search", earlierNodeRequest), "the order of the stream changed")
	})
}

// Such a position is the same for the old and the new settings, so a change cannot be refused.
func TestPositionWithoutAStreamFormatIsUnverified(t *testing.T) {
	// With these settings, nothing else makes the source unverified.
	entry := strings.NewReplacer(
		"max_page_size: 20", "max_page_size: 200", "path: /rows,", "path: /rows, credentials_check: none,", "rows: rows,", "rows: rows, max_results: none,",
	).Replace(serveCases(t))
	w := newWalk(newRoutedEngine(t, entry, true), "*", api.OrderOldest, 30)
	w.readRows(t, 30)
	require.NotContains(t, fetchPage(t, w.node, w.request).UnverifiedSources, "a")
	w.dropCursor(t, dropStreamFormat)
	w.node = newRoutedEngine(t, strings.ReplaceAll(entry, "created", "updated"), true)
	require.Contains(t, fetchPage(t, w.node, w.request).UnverifiedSources, "a")
}

func TestPositionWithoutFormatIsFoundInItsOwnOrderAfterAShift(t *testing.T) {
	entry := serveCases(t)
	unordered, seekable := startGateway(t, "", entry), startGateway(t, "", addTimePushdown.Replace(entry))
	printed, _, _ := strings.Cut(unordered.entry, "upstream:")
	for _, shift := range []int64{-2, 2} {
		w := newWalk(newEngine(t, printed+"warm_connections: 0"), "*", api.OrderInterleave, 20)
		expected := newWalk(w.node, "*", api.OrderInterleave, 20).readRows(t, caseCount)
		w.readRows(t, 20)
		w.dropCursor(t, func(state *merge.SourceState) {
			dropStreamFormat(state)
			state.Position.TieCount += shift // So many rows at the start of the source were deleted since.
			state.Position.Hint.Skip += shift
		})
		w.node = newEngine(t, strings.Replace(printed, unordered.url, seekable.url, 1)+"warm_connections: 0")
		assert.Equal(t, expected, w.readRows(t, 2*caseCount))
	}
}
