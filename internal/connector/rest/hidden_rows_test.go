package rest

import (
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestHiddenResultCapBelowAHundredRowsIsRefused(t *testing.T) {
	for _, resultCap := range []int{10, 37, 50, 99} {
		opened := growingAPI{resultCap: resultCap, requestsPerArrival: math.MaxInt}.openConnector(t)
		requireCapIsReported(t, opened, resultCap, source.OrderOldest)
		_, err := walkRows(t, opened, source.PageRequest{Order: source.OrderOldest})
		assert.ErrorContains(t, err, "result cap", resultCap)
	}
}

func TestUnusualResultCapWithinOneReplyIsRefused(t *testing.T) {
	requireCapIsReported(t, growingAPI{resultCap: 7, requestsPerArrival: math.MaxInt}.openConnector(t), 7, source.OrderOldest)
}

func TestRevokedTokenWithoutACredentialsCheckLosesNoRow(t *testing.T) {
	allRows := listRange(1, 10)
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.Header.Get("Authorization") == "Bearer valid" {
			return object{"rows": allRows}
		}
		if request.URL.Path == "/me" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		return object{"rows": allRows[:5]}
	})
	entry := cursorPaging + "response: {rows: rows, max_results: none}\nordered_by: id\n" + listEntry
	guarded := strings.Replace(entry, "request: {", "request: {credentials_check: /me, ", 1)
	const valid, revoked = "credentials: {bearer: {token: valid}}", "credentials: {bearer: {token: revoked}}"
	assert.Contains(t, runCheckOf(t, openConnector(t, server.url, entry+valid)), "change request.credentials_check: a path")
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		openNode := func(entry string) *engine.Engine { return openEngine(openConnector(t, server.url, entry)) }
		request := api.SearchRequest{Query: "*"}
		assert.Equal(t, walk{ids: formatIDs(allRows)}, walkEngine(t, openNode(entry+valid), request, nil))
		assert.Equal(t, []bool{true}, listUnverifiedFlags(t, openNode(entry+revoked), request))
		assert.Equal(t, []bool{false}, listUnverifiedFlags(t, openNode(guarded+valid), request))
		assert.ErrorContains(t, walkEngine(t, openNode(guarded+revoked), request, nil).err, "request.credentials_check")
	})
}
