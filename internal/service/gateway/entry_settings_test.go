package gateway_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

var laterSettingsPattern = regexp.MustCompile(`(?m)^ +settings: '?~.*\n|&~[^'\n]*`)

// convertToEarlierEntry returns a printed entry with the upstream.settings of release 0.7.0.
func convertToEarlierEntry(entry string) string {
	return laterSettingsPattern.ReplaceAllString(entry, "")
}

// The expected values were printed by 62fbb870, and its catalogs store them.
func TestPrintedSettingsStartWithThoseOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	entry := entrySettings{
		"name": "mail", "type": "native", "url": serveCorpus(t)["url"], "warm_connections": 0, "sortable": true, "null_keys": "none",
		"aliases.sender": "author", "constants.site": "paris", "fields.time.type": "time", "fields.time.pushdown": "exact",
		"fields.text.type": "text", "fields.text.markup": false, "fields.author.type": "keyword", "fields.author_name.type": "text",
	}.formatYAML(t)
	for _, expected := range []string{"%2A=60d29054&sender=7b9e82fc&site=d4a339c2", "%2A=3e398a95", "%2A=920d790c"} {
		assert.Contains(t, startGateway(t, "", convertToEarlierEntry(entry)).entry, "settings: '"+expected)
		entry = startGateway(t, "", entry).entry
		assert.Contains(t, convertToEarlierEntry(entry), "settings: '"+expected+"'\n")
	}
}

// requestUnreadSource returns the request for the second page of a walk whose first page has a row of source a only.
func requestUnreadSource(t *testing.T, node *engine.Engine, text string) api.SearchRequest {
	return api.SearchRequest{PageToken: fetchPage(t, node, api.SearchRequest{Query: text, PageSize: new(1)}).NextPageToken, PageSize: new(100)}
}

func TestSearchUnderAnEntryOfTheEarlierReleaseContinues(t *testing.T) {
	t.Parallel()
	direct := serveCorpus(t).merge(seekable).merge(entrySettings{"fields.text.markup": false}).formatYAML(t)
	inner := startGateway(t, "", direct)
	outer, outerOfEarlier := startGateway(t, "", inner.entry), startGateway(t, "", convertToEarlierEntry(inner.entry))
	expected, _, err := readRemainingRows(t, newEngine(t, direct, direct), api.SearchRequest{Query: "kickback"})
	require.NoError(t, err)
	for route, entries := range map[string][]string{
		"gateway": {convertToEarlierEntry(inner.entry), inner.entry},
		"nested":  {convertToEarlierEntry(outer.entry), outerOfEarlier.entry, outer.entry},
	} {
		var firstCatalog *catalog.Catalog
		var frontierRequest api.SearchRequest
		for index, entry := range entries {
			for _, laterEntry := range entries {
				request := requestUnreadSource(t, newEngine(t, direct, entry), "kickback")
				rows, unverifiedSources, err := readRemainingRows(t, newEngine(t, direct, laterEntry), request)
				require.NoError(t, err, "%s, entry %d", route, index)
				assert.ElementsMatch(t, expected[1:], rows)
				assert.Empty(t, unverifiedSources)
			}
			node, updated := newFrontierEngine(t, entry, firstCatalog)
			if index == 0 {
				first := fetchPage(t, node, api.SearchRequest{Query: "source:b kickback", Order: api.OrderOldest, PageSize: new(1)})
				firstCatalog, frontierRequest = updated, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(100)}
			}
			rows, unverifiedSources, err := readRemainingRows(t, node, frontierRequest)
			require.NoError(t, err, "%s, entry %d, catalog", route, index)
			assert.Len(t, rows, len(expected)/2-1)
			assert.Empty(t, unverifiedSources)
		}
	}
}

// A position at a frontier has no stream format, so only the entry can pin markup.
func TestFrontierUnderAnEntryOfTheEarlierReleaseIsUnverifiedWithoutMarkup(t *testing.T) {
	t.Parallel()
	printed := startGateway(t, "source_timeout: 1m", serveCorpus(t).merge(seekable).merge(entrySettings{"fields.text.markup": false}).formatYAML(t)).entry
	for entry, isUnverified := range map[string]bool{printed: false, convertToEarlierEntry(printed): true} {
		node, _ := newFrontierEngine(t, entry, nil)
		first := fetchPage(t, node, api.SearchRequest{Query: "kickback time<2024-01-12", Order: api.OrderOldest, PageSize: new(frontierSourceCount)})
		assert.Equal(t, isUnverified, len(fetchPage(t, node, api.SearchRequest{PageToken: first.NextPageToken}).UnverifiedSources) > 0)
	}
}

func TestSafeChangeAtAGatewayRefusesNoUnreadSource(t *testing.T) {
	t.Parallel()
	const text, nodeAlias = "writer:ann OR custodian:ann", "aliases: {writer: author}\n"
	entry := serveCases(t)
	for name, entries := range map[string][2]string{
		"order":    {strings.Replace(entry, ", oldest: created, newest: -created", "", 1), entry},
		"constant": {entry, entry + "\nconstants: {team: legal}"},
	} {
		before, after := entries[0], entries[1]
		for gatewayCount := 1; gatewayCount <= 2; gatewayCount++ {
			original, changed := startGateway(t, "", before), startGateway(t, "", after)
			before, after = original.entry, changed.entry
			node := newEngine(t, entry, before+nodeAlias)
			request := requestUnreadSource(t, node, text)
			expected, _, err := readRemainingRows(t, node, request)
			require.NoError(t, err)
			for _, laterEntry := range []string{formatStaleEntry(original, changed), after} {
				rows, _, err := readRemainingRows(t, newEngine(t, entry, laterEntry+nodeAlias), request)
				require.NoError(t, err, "%s, %d gateways", name, gatewayCount)
				assert.ElementsMatch(t, listRowIDs(expected), listRowIDs(rows))
			}
		}
	}
}

func TestChangeOfTheTargetOfANodeAliasIsNoticedBeforeASourceIsRead(t *testing.T) {
	t.Parallel()
	const nodeAlias = "aliases: {writer: author}\n"
	entry := serveCases(t)
	changed := strings.Replace(entry, "time: created", "time: created, author: owner", 1)
	for gatewayCount := 1; gatewayCount <= 2; gatewayCount++ {
		request := requestUnreadSource(t, newEngine(t, entry, nestGateways(t, entry, gatewayCount)+nodeAlias), "writer:ann OR custodian:ann")
		_, _, err := readRemainingRows(t, newEngine(t, entry, nestGateways(t, changed, gatewayCount)+nodeAlias), request)
		assert.True(t, isReconfigured(err), "%d gateways: %v", gatewayCount, err)
	}
}

// checkRowsOrSign asserts that request gives the same rows at changed as at original, unless changed refuses it or lists a source as unverified.
func checkRowsOrSign(t *testing.T, original, changed *engine.Engine, request api.SearchRequest) {
	expected, _, err := readRemainingRows(t, original, request)
	require.NoError(t, err)
	if rows, unverifiedSources, err := readRemainingRows(t, changed, request); !isReconfigured(err) && len(unverifiedSources) == 0 {
		require.NoError(t, err)
		assert.Equal(t, listRowIDs(expected), listRowIDs(rows), "the rows have changed with no sign")
	}
}

func TestEarlierTokenNoticesThatMarkupIsTurnedOn(t *testing.T) {
	knownbug.Run(t, "the rows have changed with no sign", func(t *testing.T) {
		mail := serveCorpus(t)
		original := newEngine(t, convertToEarlierEntry(startGateway(t, "", mail.merge(entrySettings{"fields.text.markup": false}).formatYAML(t)).entry))
		checkRowsOrSign(t, original, newRoutedEngine(t, mail.formatYAML(t), true), startFormat6Walk(t, original, `NOT "wire transfer"`))
	})
}

func TestSearchUnderAnEarlierEntryNoticesAChangeOfAnUnreadSource(t *testing.T) {
	knownbug.Run(t, "the rows have changed with no sign", func(t *testing.T) {
		mail := serveCorpus(t)
		startNode := func(site string) *engine.Engine {
			return newEngine(t, mail.formatYAML(t), convertToEarlierEntry(startGateway(t, "", mail.merge(entrySettings{"constants.site": site}).formatYAML(t)).entry))
		}
		original := startNode("paris")
		checkRowsOrSign(t, original, startNode("lyon"), requestUnreadSource(t, original, "site:paris"))
	})
}
