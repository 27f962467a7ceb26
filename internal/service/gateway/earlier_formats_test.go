package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
)

func TestWalkOfFormat1KeepsItsMatchingRules(t *testing.T) {
	remote := startGateway(t, "", serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"rows":[{"id":"1","from":"dana@example.com"},{"id":"2","from":"Dana <dana@example.com>"}],"next_cursor":null}`)
	}), "fields: {from: {type: keyword}}"))
	for hasGrammar1, expectedCount := range map[bool]int{true: 1, false: 2} {
		body := encodeSiteRequest("mail", 9, func(request *site.Request) {
			request.Queries = []query.Serialized{{Grammar: map[bool]query.Grammar{true: query.Grammar1, false: query.Grammar2}[hasGrammar1], Text: "from:dana@example.com"}}
			request.Filters[0] = site.Filter{
				QueryNumber: 1, PinnedSchema: query.Schema{{Name: "from", Type: query.Keyword, Pushdown: query.PushdownExact}},
				IsSchemaAssumed: true, HasGrammar1: hasGrammar1,
			}
		})
		frames := readFrames(t, body, sendRequest(remote, http.MethodPost, "http://localhost/_site", body, "").Body)
		require.Len(t, frames[0].Batch.Matches, expectedCount)
		assert.Equal(t, "1", frames[0].Batch.Matches[0].ID)
	}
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
