package rest

import (
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestHiddenResultCapBelowAHundredRowsIsRefused(t *testing.T) {
	for _, resultCap := range []int{10, 37, 50, 99} {
		opened := growingAPI{resultCap: resultCap, requestsPerArrival: math.MaxInt}.openConnector(t)
		_, err := walkRows(t, opened, source.PageRequest{Order: source.OrderOldest})
		require.ErrorContains(t, err, "result cap", resultCap)
	}
}

func TestUnusualResultCapWithinOneReplyIsRefused(t *testing.T) {
	knownbug.Run(t, "An error is expected but got nil", func(t *testing.T) {
		opened := growingAPI{resultCap: 7, requestsPerArrival: math.MaxInt}.openConnector(t)
		_, err := walkRows(t, opened, source.PageRequest{Order: source.OrderOldest})
		require.ErrorContains(t, err, "result cap")
	})
}

// checkWalkWithToken walks an API that serves only its public rows unless bearerToken is "valid".
func checkWalkWithToken(t *testing.T, bearerToken string) {
	allRows := listRange(1, 10)
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if request.Header.Get("Authorization") != "Bearer valid" {
			return object{"rows": allRows[:5]}
		}
		return object{"rows": allRows}
	})
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		node := openEngine(openConnector(t, server.url, cursorPaging+plainResponse+listEntry+"credentials: {bearer: {token: "+bearerToken+"}}"))
		walkEngine(t, node, api.SearchRequest{Query: "*"}, nil).requireNoSilentFault(t, formatIDs(allRows))
	})
}

func TestRevokedTokenWithoutACredentialsCheckLosesNoRow(t *testing.T) {
	checkWalkWithToken(t, "valid")
	t.Run("revoked", func(t *testing.T) {
		knownbug.Run(t, "skipped rows", func(t *testing.T) { checkWalkWithToken(t, "revoked") })
	})
}
