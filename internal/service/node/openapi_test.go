package node_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"mime"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
)

func TestOpenAPIDocumentDescribesTheServer(t *testing.T) {
	t.Parallel()
	provider, downSource := authtest.StartProvider(t), startMockSource(t, 0)
	downSource.isDown.Store(true)
	node := newProcess(t, formatOIDC(provider, "grants: {legal: [mail, down]}")+"sources:\n"+
		startMockSource(t, 60).formatEntry("mail")+downSource.formatEntry("down")+downSource.formatEntry("secret")).start()
	document, err := openapi3.NewLoader().LoadFromData(node.mustSend("/openapi.json", nil).body)
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	assertSchemasMatchTypes(t, document)
	validateExchange(t, document, "/v1/session", nil, node.mustSend("/v1/session", nil))

	node.bearerToken = provider.SignToken(authtest.Claims{"sub": "u1", "groups": "legal"})
	mail := api.SearchRequest{Query: "zebra", Sources: []string{"mail"}}
	incomplete := api.SearchRequest{Query: "*", AllowIncomplete: true}
	untestedPaths := document.Paths.Map()
	for _, test := range []struct {
		path   string
		body   any
		status int
	}{
		{"/v1/search", mail, 200},
		{"/v1/search", api.SearchRequest{PageToken: node.mustFetchPage(mail).NextPageToken}, 200},
		{"/v1/search", incomplete, 200},
		{"/v1/search", api.SearchRequest{Query: "zebra AND"}, 400},
		{"/v1/search", api.SearchRequest{PageToken: "abc"}, 400},
		{"/v1/search", api.SearchRequest{Query: "*", Sources: []string{"secret"}}, 403},
		{"/v1/search", api.SearchRequest{Query: strings.Repeat("a", api.MaxRequestBytes)}, 413},
		{"/v1/search", firstPage, 502},
		{"/v1/export", mail, 200},
		{"/v1/export", incomplete, 200},
		{"/v1/explain", api.ExplainRequest{SearchRequest: mail, Count: true}, 200},
		{"/v1/count", mail, 200},
		{"/v1/count", incomplete, 200},
		{"/v1/count", api.SearchRequest{Query: "source:mail", Sources: mail.Sources, Terms: []string{"zebra", "otter"}}, 200},
		{"/v1/count", api.SearchRequest{Query: "*", Terms: []string{"zebra AND"}}, 400},
		{"/v1/people?prefix=da", nil, 200},
		{"/v1/explain", firstPage, 200},
		{"/v1/export?summary=true", mail, 200},
		{"/v1/records?source=mail&id=7", nil, 200},
		{"/v1/records?source=mail&id=60", nil, 404},
		{"/v1/records?source=down&id=7", nil, 502},
		{"/v1/records/content?source=mail&id=7", nil, 200},
		{"/v1/records?source=mail", nil, 400},
		{"/v1/records?source=secret&id=7", nil, 403},
		{"/v1/records?source=retired&id=7", nil, 404},
		{"/v1/records/content?source=secret&id=7", nil, 403},
		{"/v1/sources", nil, 200},
		{"/v1/sources/health", nil, 200},
		{"/v1/session", nil, 200},
		{"/auth/login", nil, 404},
		{"/auth/callback", nil, 404},
		{"/auth/token", "", 400},
		{"/auth/logout", "", 200},
		{"/healthz", nil, 200},
		{"/readyz", nil, 200},
		{"/metrics", nil, 200},
		{"/openapi.json", nil, 200},
	} {
		result := node.mustSend(test.path, test.body)
		require.Equal(t, test.status, result.status, "%s: %s", test.path, result.body)
		path, _, _ := strings.Cut(test.path, "?")
		validateExchange(t, document, path, test.body, result)
		delete(untestedPaths, path)
	}
	assert.Empty(t, untestedPaths)
}

func validateExchange(t *testing.T, document *openapi3.T, path string, requestBody any, result *reply) {
	t.Helper()
	operation := document.Paths.Value(path).Get
	if requestBody != nil {
		operation = document.Paths.Value(path).Post
	}
	if operation.RequestBody != nil && result.status == http.StatusOK {
		text, err := json.Marshal(requestBody)
		require.NoError(t, err)
		validateJSON(t, operation.RequestBody.Value.Content.Get("application/json"), text)
	}
	response := operation.Responses.Status(result.status)
	require.NotNil(t, response, "%s has no response %d", path, result.status)
	for name := range response.Value.Headers {
		assert.NotEmpty(t, result.header.Get(name), "%s: header %s", path, name)
	}
	mediaType, _, err := mime.ParseMediaType(result.header.Get("Content-Type"))
	require.NoError(t, err)
	content := response.Value.Content.Get(mediaType)
	require.NotNil(t, content, "%s has no content %s", path, mediaType)
	if mediaType == "application/x-ndjson" {
		for line := range bytes.Lines(result.body) {
			validateJSON(t, content, line)
		}
	} else if strings.HasSuffix(mediaType, "json") && result.header.Get("Content-Disposition") == "" {
		validateJSON(t, content, result.body)
	}
}

func validateJSON(t *testing.T, content *openapi3.MediaType, text []byte) {
	t.Helper()
	var value any
	require.NoError(t, json.Unmarshal(text, &value))
	assert.NoError(t, content.Schema.Value.VisitJSON(value))
}

// assertSchemasMatchTypes also covers the members that the exchanges above leave out.
func assertSchemasMatchTypes(t *testing.T, document *openapi3.T) {
	t.Helper()
	for _, value := range []any{
		api.SearchRequest{}, api.ExplainRequest{}, api.Row{}, api.Page{}, api.ExportLine{}, api.SourceFailure{}, api.Problem{},
		api.SourceList{}, api.SourceInfo{}, api.FieldInfo{}, api.Explanation{}, api.Term{}, api.SourceExplanation{},
		api.HitCount{}, api.Session{}, api.ExportSummary{}, api.TokenResponse{},
		api.CountLine{}, api.CountProgress{}, api.SourceHealthList{}, api.SourceHealth{},
		api.TermCount{}, api.InvalidTerm{}, api.PersonList{}, api.Person{},
	} {
		bodyType := reflect.TypeOf(value)
		var expected []string
		for _, field := range reflect.VisibleFields(bodyType) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
				expected = append(expected, name)
			}
		}
		if bodyType == reflect.TypeFor[api.ExplainRequest]() { // It embeds this member, and the endpoint refuses it.
			expected = slices.DeleteFunc(expected, func(name string) bool { return name == "terms" })
		}
		actual := slices.Collect(maps.Keys(document.Components.Schemas[bodyType.Name()].Value.Properties))
		assert.ElementsMatch(t, expected, actual, bodyType.Name())
	}
}
