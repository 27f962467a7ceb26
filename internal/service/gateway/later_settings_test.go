package gateway_test

import (
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
	"github.com/fedsearch/fedsearch/internal/source"
)

// startFormat6Walk returns the request for the second page of a walk that began with token format 6.
func startFormat6Walk(t *testing.T, node *engine.Engine, text string) api.SearchRequest {
	keys, err := token.ParseKeyRing([]byte(tokenKey))
	require.NoError(t, err)
	directory, err := token.NewDirectory([]string{"a"})
	require.NoError(t, err)
	opened, err := keys.Open(fetchPage(t, node, api.SearchRequest{Query: text, PageSize: new(3)}).PageToken, directory)
	require.NoError(t, err)
	opened.Plan.RuleRevision, opened.Bookmark = source.RuleRevisionFormat6, nil
	opened.EncodePlan()
	first, err := keys.Seal(opened, opened.State)
	require.NoError(t, err)
	return api.SearchRequest{PageToken: fetchPage(t, node, api.SearchRequest{PageToken: first}).NextPageToken, PageSize: new(100)}
}

// Such a token is equal whether the setting was there on its first page or not.
func TestStoredTokenThatLacksASettingContinuesAsUnverified(t *testing.T) {
	t.Parallel()
	files, mail := serveCorpusFiles(t), serveCorpus(t)
	for name, test := range map[string]struct {
		entry, changed         entrySettings
		readingText, otherText string
		hasGateway             bool
	}{
		"document_dates":            {files, entrySettings{"document_dates": false}, "time>=2024-01-01", "lorem", false},
		"document_dates at gateway": {files, entrySettings{"document_dates": "no"}, "time>=2024-01-01", "lorem", true},
		"markup at gateway":         {mail, entrySettings{"fields.text.markup": false}, "body:kickback", "subject:kickback", true},
	} {
		entry := test.entry.formatYAML(t)
		if test.hasGateway {
			entry = convertToEarlierEntry(startGateway(t, "source_timeout: 1m", entry).entry)
		}
		original := newEngine(t, entry)
		changed := newRoutedEngine(t, test.entry.merge(test.changed).formatYAML(t), test.hasGateway)
		for text, expectedSources := range map[string][]string{test.readingText: {"a"}, test.otherText: nil} {
			request := startFormat6Walk(t, original, text)
			expected, unverifiedSources, err := readRemainingRows(t, original, request)
			require.NoError(t, err)
			require.NotEmpty(t, expected)
			assert.Empty(t, unverifiedSources, "%s: %s", name, text)
			rows, unverifiedSources, err := readRemainingRows(t, changed, request)
			require.NoError(t, err, "%s: %s", name, text)
			assert.Equal(t, listRowIDs(expected), listRowIDs(rows), "%s: %s", name, text)
			assert.Equal(t, expectedSources, unverifiedSources, "%s: %s", name, text)
		}
	}
}

// formatReporter states a stream format with each row, as the connector of a database does once it has sent a statement.
type formatReporter struct{ source.Connector }

func (r formatReporter) Unwrap() source.Connector { return r.Connector }

func (r formatReporter) Capabilities() source.Capabilities {
	capabilities := r.Connector.Capabilities()
	capabilities.ReportsStreamFormat = true
	return capabilities
}

func (r formatReporter) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return r.Connector.FetchPage(ctx, request, func(row *source.Row) error {
		if err := request.ReportStreamFormat(source.NewStreamFormat("integer")); err != nil {
			return err
		}
		return yield(row)
	})
}

func TestConstantThatEmptiesAStreamIsRefused(t *testing.T) {
	t.Parallel()
	mail := serveCorpus(t)
	startNode := func(site string, gatewayCount int) *engine.Engine {
		entry := mail.merge(entrySettings{"constants.site": site}).formatYAML(t)
		settings, err := config.LoadGateway(writeFile(t, "gateway.yaml", "sources:\n- "+strings.ReplaceAll(entry, "\n", "\n  ")))
		require.NoError(t, err)
		opened, err := gateway.New(settings, func(settings *config.Source, environment source.Environment) (source.Connector, error) {
			connector, err := registry.Open(settings, environment)
			return formatReporter{connector}, err
		}, "test", io.Discard)
		require.NoError(t, err)
		t.Cleanup(opened.Close)
		server := httptest.NewServer(opened)
		t.Cleanup(server.Close)
		printed := startGateway(t, "", entry)
		return newEngine(t, nestGateways(t, strings.ReplaceAll(printed.entry, printed.url, server.URL), gatewayCount-1))
	}
	for gatewayCount := 1; gatewayCount <= 3; gatewayCount++ {
		original, changed := startNode("paris", gatewayCount), startNode("lyon", gatewayCount)
		request := api.SearchRequest{PageToken: fetchPage(t, original, api.SearchRequest{Query: "site:paris", PageSize: new(10)}).NextPageToken}
		_, _, err := readRemainingRows(t, changed, request)
		assert.True(t, isReconfigured(err), "%d gateways: %v", gatewayCount, err)
		rows, _, err := readRemainingRows(t, original, request)
		require.NoError(t, err)
		assert.Len(t, rows, corpusRowCount-10)
		assert.Empty(t, fetchPage(t, changed, api.SearchRequest{Query: "site:paris"}).Rows)
	}
}

// The second replica has the file from before the pushdown, and the token has not read the source yet.
func TestReplicaWithoutAPinnedPushdownRefusesTheStream(t *testing.T) {
	t.Parallel()
	mail := serveCorpus(t).merge(entrySettings{"cursor_type": "keyset"})
	current := startGateway(t, "", mail.merge(entrySettings{"fields.owner.pushdown": "exact"}).formatYAML(t))
	first := fetchPage(t, newEngine(t, current.entry), api.SearchRequest{Query: "owner:lee@south.example"})
	stale := newEngine(t, formatStaleEntry(current, startGateway(t, "", mail.formatYAML(t))))
	_, _, err := readRemainingRows(t, stale, api.SearchRequest{PageToken: first.PageToken})
	require.ErrorContains(t, err, "--print-sources")
	assert.True(t, isReconfigured(err))
}

func TestEntryWithoutADescriptionKeepsItsRowsOrIsRefused(t *testing.T) {
	t.Parallel()
	const text = "from:dana@north.example"
	mail := serveCorpus(t).merge(seekable)
	original, pushing := startGateway(t, "", mail.formatYAML(t)), startGateway(t, "", mail.merge(entrySettings{"fields.from.pushdown": "exact"}).formatYAML(t))
	walks := startWalks(t, newEngine(t, original.entry, removeDescription(original.entry)), []string{text}, false)
	require.Len(t, walks, 2)
	assert.Equal(t, startWalks(t, newEngine(t, original.entry, original.entry), []string{text}, false)[1].remaining, walks[1].remaining)
	checkWalks(t, newEngine(t, original.entry, original.entry), walks, false, "printed again")
	checkWalks(t, newEngine(t, original.entry, removeDescription(pushing.entry)), walks, true, "added pushdown")
}
