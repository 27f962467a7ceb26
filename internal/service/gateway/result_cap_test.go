package gateway_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestFailureAtAResultCapIsMarkedOnEveryRoute(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		rows := "[]"
		if request.FormValue("offset") == "0" {
			rows = `[{"id":1},{"id":2}]`
		}
		_, _ = fmt.Fprintf(writer, `{"rows":%s,"total":5}`, rows)
	}))
	t.Cleanup(server.Close)
	entry := "name: cases\ntype: rest\nurl: " + server.URL + `
request: {path: /cases, query: {offset: "{offset}", limit: "{limit}"}}
paging: {type: offset}
response: {rows: rows, total: total, max_results: 2}
fields: {title: {type: text}}
`
	for _, route := range []string{entry, startGateway(t, "", entry).entry} {
		_, _, err := readRemainingRows(t, newEngine(t, route), api.SearchRequest{Query: "*"})
		var problem *api.Problem
		require.ErrorAs(t, err, &problem)
		assert.True(t, problem.Sources[0].IsResultCap, problem.Detail)
	}
}
