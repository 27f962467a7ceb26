package server

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

const fullRequestBody = "\uFEFF \r\n" + `{ "query" : "a \"b\" \u00e9", "sources":["x"], "ord\u0065r": "newest", "page_token": "t",
	"page_size": 7, "allow_incomplete": true, "drop_sources": ["y"], "count": true }` + "\r\n"

func TestDecodeRequest(t *testing.T) {
	request, err := decodeRequest([]byte(fullRequestBody), explainMembers)
	require.NoError(t, err)
	assert.Equal(t, &api.ExplainRequest{Count: true, SearchRequest: api.SearchRequest{
		Query: `a "b" é`, Sources: []string{"x"}, Order: api.OrderNewest, PageToken: "t", PageSize: new(7),
		AllowIncomplete: true, DropSources: []string{"y"},
	}}, request)

	for _, body := range []string{`{}`, `{ }`, `{"page_token": null, "page_size": null}`} {
		request, err := decodeRequest([]byte(body), searchMembers)
		require.NoError(t, err)
		assert.Zero(t, *request)
	}
}

func TestDecodeRequestNamesTheFault(t *testing.T) {
	for body, expected := range map[string]string{
		``:                            "must be a JSON object",
		`query=zebra`:                 "must be a JSON object",
		`[]`:                          "must be a JSON object",
		`{"query":"a"`:                "not valid JSON at byte 12",
		`{"query":"a"} {}`:            "not valid JSON at byte 15",
		`{"query":"a",}`:              "not valid JSON at byte 14",
		`{"query":"a\ud800b"}`:        "unpaired surrogate",
		`{"query":"\\\uDC00"}`:        "unpaired surrogate",
		`{"x":"\\ud800\ud83d\ude00"}`: "unknown member",
		"{\"query\":\"\xff\"}":        "not valid UTF-8",
		`{"query":"a","query":"b"}`:   `"query" appears twice`,
		`{"pageSize":1}`:              `unknown member "pageSize"; did you mean "page_size"?`,
		`{"Query":"a"}`:               `did you mean "query"?`,
		`{"count":true}`:              `unknown member "count"`,
		`{"next_page_token":"t"}`:     `send its value as "page_token"`,
		`{"page_size":"50"}`:          "page_size must be an integer",
		`{"page_size":1.5}`:           "page_size must be an integer",
		`{"query":5}`:                 "query must be a string",
		`{"sources":"mail"}`:          "sources must be an array of strings",
		`{"allow_incomplete":"yes"}`:  "allow_incomplete must be true or false",
		`{"sources":` + strings.Repeat("[", 100_000): "the request body is",
	} {
		_, err := decodeRequest([]byte(body), searchMembers)
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeRequestAgreesWithEncodingJSON(f *testing.F) {
	f.Add([]byte(fullRequestBody))
	f.Fuzz(func(t *testing.T, body []byte) {
		if actual, err := decodeRequest(body, explainMembers); err == nil {
			var expected api.ExplainRequest
			require.NoError(t, json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), &expected))
			require.Equal(t, &expected, actual)
		}
	})
}
