package node_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/audit"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func (p *process) signInAs(provider *authtest.Provider, group string) {
	p.bearerToken = provider.SignToken(authtest.Claims{"sub": group + "-member", "groups": []string{group}})
}

func (p *process) listAuditEvents() (events []audit.Event) {
	for line := range strings.Lines(p.readFile("audit.log")) {
		var event audit.Event
		require.NoError(p.t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

func TestPeopleFileNeedsAGrantAndIsAudited(t *testing.T) {
	t.Parallel()
	provider := authtest.StartProvider(t)
	node := newProcess(t, formatOIDC(provider, "grants: {legal: [mail], former: [retired]}")+
		"people_file: people.yaml\naudit_log: audit.log\nsources:\n"+startMockSource(t, 100).formatEntry("mail"))
	node.writeFile("people.yaml", "- {name: dana, identifiers: [U0417]}\n")
	node.start()
	node.signInAs(provider, "legal")
	assert.Contains(t, string(node.mustSend("/v1/people?prefix=da", nil).body), "U0417")
	pageToken := node.mustFetchPage(api.SearchRequest{Query: "person:dana OR *"}).NextPageToken
	for _, group := range []string{"sales", "former"} {
		node.signInAs(provider, group)
		assert.Equal(t, http.StatusForbidden, node.mustSend("/v1/people?prefix=da", nil).status)
		// The query of a token holds the identifiers of its people.
		assert.Equal(t, http.StatusForbidden, node.mustSend("/v1/explain", api.SearchRequest{PageToken: pageToken, DropSources: []string{"mail"}}).status)
	}
	var actual []string
	for _, event := range node.listAuditEvents() {
		if event.Action == "people" {
			actual = append(actual, event.User+" "+event.Outcome+" "+event.Query)
		}
	}
	assert.Equal(t, []string{"legal-member served da", "sales-member forbidden ", "former-member forbidden "}, actual)
}

func TestExplanationHasNoFigureOfAForbiddenSource(t *testing.T) {
	t.Parallel()
	provider, source := authtest.StartProvider(t), startMockSource(t, 100)
	node := newProcess(t, formatOIDC(provider, "grants: {legal: ['*'], support: [tickets]}")+
		"sources:\n"+source.formatEntry("mail")+source.formatEntry("tickets")).start()
	node.signInAs(provider, "legal")
	request := api.SearchRequest{PageToken: node.mustFetchPage(firstPage).NextPageToken, DropSources: []string{"mail"}}
	explain := func() (explanation api.Explanation) {
		require.NoError(t, json.Unmarshal(node.mustSend("/v1/explain", request).body, &explanation))
		return explanation
	}
	assert.Positive(t, explain().Sources[0].RowsScanned)
	node.signInAs(provider, "support")
	sources := explain().Sources
	assert.Zero(t, sources[0].RowsScanned)
	assert.Positive(t, sources[1].RowsScanned)

	lines := strings.Split(strings.TrimSpace(string(node.mustSend("/v1/export?summary=true", request).body)), "\n")
	var last api.ExportLine
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
	require.Equal(t, "mail", last.Summary.Sources[0].Source)
	assert.Zero(t, last.Summary.Sources[0].RowsScanned)
}

func TestPageOfAColleaguesTokenHasNoFigureOfAForbiddenSource(t *testing.T) {
	knownbug.Run(t, "row_offset counts the rows of mail", func(t *testing.T) {
		provider, source := authtest.StartProvider(t), startMockSource(t, 100)
		node := newProcess(t, formatOIDC(provider, "grants: {legal: ['*'], support: [tickets]}")+
			"sources:\n"+source.formatEntry("mail")+source.formatEntry("tickets")).start()
		node.signInAs(provider, "legal")
		first := node.mustFetchPage(firstPage)
		forbiddenRowCount := len(slices.DeleteFunc(slices.Clone(first.Rows), func(row api.Row) bool { return row.Source != "mail" }))
		require.Positive(t, forbiddenRowCount)
		node.signInAs(provider, "support")
		next := node.mustFetchPage(api.SearchRequest{PageToken: first.NextPageToken, DropSources: []string{"mail"}})
		assert.LessOrEqual(t, next.RowOffset, int64(len(first.Rows)-forbiddenRowCount), "row_offset counts the rows of mail")
	})
}

func TestAuditLogHoldsNoIDOfAQuery(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"audit_log: audit.log\nsources:\n"+startMockSource(t, 10).formatEntry("mail")).start()
	const id = "hr/Dana Weiss.txt"
	for _, path := range []string{"/v1/search", "/v1/export", "/v1/count", "/v1/explain"} {
		assert.Equal(t, http.StatusOK, node.mustSend(path, api.SearchRequest{Query: `id:("` + id + `" OR 7)`}).status)
		assert.Equal(t, http.StatusBadRequest, node.mustSend(path, api.SearchRequest{Query: `id:"` + id + "\" OR \x01"}).status)
		assert.Equal(t, http.StatusBadRequest, node.mustSend(path, api.SearchRequest{Query: `id!="` + id}).status)
	}
	assert.Equal(t, http.StatusOK, node.mustSend("/v1/count", api.SearchRequest{Query: `id:"` + id + `"`, Terms: []string{`ID:"` + id + `"`}}).status)
	assert.NotContains(t, node.readFile("audit.log"), "Weiss")
	for _, event := range node.listAuditEvents() {
		assert.Contains(t, event.Query, audit.HashRecordID(id))
	}
}

func TestRefusedTermReportIsAuditedWithABoundedListOfItsTerms(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"audit_log: audit.log\nsources:\n"+startMockSource(t, 10).formatEntry("mail")).start()
	terms := []string{"kickback", `id:"hr/Dana Weiss.txt"`, "(" + strings.Repeat("a", 20<<10), "bribe"}
	assert.Equal(t, http.StatusBadRequest, node.mustSend("/v1/count", api.SearchRequest{Query: "*", Terms: terms}).status)
	events := node.listAuditEvents()
	require.Len(t, events, 1)
	assert.Equal(t, []string{"kickback", audit.HashQueryIDs(terms[1])}, events[0].Terms)
}

func TestRemovedSourceIsNotServedBecauseAGrantStillExcludesIt(t *testing.T) {
	t.Parallel()
	provider, source := authtest.StartProvider(t), startMockSource(t, 10)
	formatSettings := func(exclusion string, sourceNames ...string) string {
		settings := formatOIDC(provider, "grants: {legal: ['*'], support: ['*', "+exclusion+"]}") + "sources:\n"
		for _, name := range sourceNames {
			settings += source.formatEntry(name)
		}
		return settings
	}
	node := newProcess(t, formatSettings("-board", "board", "mail")).start()
	listSources := func(group string) (names []string) {
		node.signInAs(provider, group)
		var list api.SourceList
		require.NoError(t, json.Unmarshal(node.mustSend("/v1/sources", nil).body, &list))
		for _, info := range list.Sources {
			names = append(names, info.Name)
		}
		return names
	}
	node.reloadAfter(func() { node.writeConfig(formatSettings("-board", "mail")) })
	assert.Equal(t, []string{"mail"}, listSources("legal"))
	assert.Equal(t, []string{"mail"}, listSources("support"))
	assert.Contains(t, node.readFile("log"), "the exclusion matches no configured source")
	assert.Contains(t, string(node.mustSend("/metrics", nil).body), "fedsearch_config_last_reload_successful 0")

	// The new source may be the excluded one under another name.
	node.reloadAfter(func() { node.writeConfig(formatSettings("-board", "directors", "mail")) })
	assert.Equal(t, []string{"directors", "mail"}, listSources("legal"))
	assert.Equal(t, []string{"mail"}, listSources("support"))

	node.reloadAfter(func() { node.writeConfig(formatSettings("-directors", "directors", "mail", "tickets")) })
	assert.Equal(t, []string{"mail", "tickets"}, listSources("support"))
	assert.Contains(t, string(node.mustSend("/metrics", nil).body), "fedsearch_config_last_reload_successful 1")
}

func TestMetricsAreNotServedThroughThePublicAddress(t *testing.T) {
	t.Parallel()
	provider := authtest.StartProvider(t)
	sources := "sources:\n" + startMockSource(t, 10).formatEntry("mail")
	node := newProcess(t, formatOIDC(provider, "public_url: 'https://search.example'")+sources).start()
	getStatus := func(host, header string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.url+"/metrics", nil)
		require.NoError(t, err)
		if request.Host = host; header != "" {
			request.Header.Set(header, "192.0.2.7")
		}
		response, err := node.client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for _, host := range []string{"search.example", "SEARCH.example.:443"} {
		assert.Equal(t, http.StatusForbidden, getStatus(host, ""), host)
	}
	for _, header := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Real-IP"} {
		assert.Equal(t, http.StatusForbidden, getStatus("", header), header)
	}
	for _, host := range []string{"", "node-3.internal:8080", "search.example:8080"} {
		assert.Equal(t, http.StatusOK, getStatus(host, ""), host)
	}
	node.reloadAfter(func() { node.writeConfig(formatOIDC(provider, "public_url: '"+node.url+"'") + sources) })
	assert.Equal(t, http.StatusOK, getStatus("", ""))
}
