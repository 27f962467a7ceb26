package rest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestRevokedRedmineKeyRefusesTheNextPage(t *testing.T) {
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		// The key is revoked before the list, or between the list and the selection of the issues that have notes.
		for validRequestCount := range 2 {
			remainingCount := 1000
			mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
				remainingCount--
				if remainingCount >= 0 {
					return object{"issues": listRange(1, 6), "total_count": 6, "issue": object{"journals": []object{{"notes": "kickback"}}}}
				}
				if request.URL.Path == "/users/current.json" {
					writer.WriteHeader(http.StatusUnauthorized)
				}
				return `{"issues": [], "total_count": 0}`
			})
			opened := openConnector(t, mock.url, presetEntries["redmine"]+"credentials: {bearer: {token: key}}")
			node, request := openEngine(opened), api.SearchRequest{Query: "kickback"}
			require.Equal(t, walk{ids: formatIDs(listRange(1, 6))}, walkEngine(t, node, request, nil))

			mock.applyChange(func() { remainingCount = validRequestCount })
			require.ErrorContains(t, walkEngine(t, node, request, nil).err, "credentials")
			_, err := opened.(source.Counter).CountRows(t.Context(), query.Filter{})
			assert.True(t, source.IsAuthenticationFailure(err), err)
			_, err = fetchRecordJSON(t, opened, "1")
			assert.True(t, source.IsAuthenticationFailure(err), err)
		}
	})
}
