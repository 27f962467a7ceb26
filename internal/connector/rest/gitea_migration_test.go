package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestGiteaIssueThatPredatesItsRepositoryIsListed(t *testing.T) {
	for repositoryStatus, expected := range map[int][]string{http.StatusOK: {"1", "2"}, http.StatusForbidden: {"1"}} {
		server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if !strings.HasSuffix(request.URL.Path, "/issues") {
				writer.WriteHeader(repositoryStatus)
				return object{"created_at": "2024-01-01T00:00:00Z"}
			}
			writer.Header().Set("X-Total-Count", "3")
			issues := []object{}
			for index, year := range []string{"2024", "2022", "2018"} {
				issues = append(issues, object{"number": 3 - index, "created_at": year + "-01-01T00:00:00Z", "user": object{"created": "2020-01-01T00:00:00Z"}})
			}
			limit := readInteger(request, "limit")
			return sliceWindow(issues, (readInteger(request, "page")-1)*limit, limit)
		})
		opened := openConnector(t, server.url, "preset: gitea\nvariables: {owner: acme, repository: records}")
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: "unsearchable:true"}, expected)
	}
}
