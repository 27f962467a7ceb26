package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// requireDisabledTrackerRefusal reads a repository that lists the pull request 2, and hides the issue 1.
func requireDisabledTrackerRefusal(t *testing.T, openIssueCount int) {
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		switch {
		case strings.HasSuffix(request.URL.Path, "/records"):
			return object{"has_issues": false, "open_issues_count": openIssueCount, "has_pull_requests": true}
		case !strings.HasSuffix(request.URL.Path, "/issues"):
			return []object{}
		case request.URL.Query().Get("type") == "issues":
			writer.WriteHeader(http.StatusNotFound)
			return object{}
		}
		writer.Header().Set("X-Total-Count", "1")
		limit := readInteger(request, "limit")
		rows := []object{{"number": 2, "created_at": "2024-01-01T00:00:00Z", "pull_request": object{"merged": false}}}
		return sliceWindow(rows, (readInteger(request, "page")-1)*limit, limit)
	})
	_, err := walkRows(t, openConnector(t, server.url, presetEntries["gitea"]), source.PageRequest{})
	require.ErrorContains(t, err, "hides the issues")
}

func TestOpenIssuesOfADisabledGiteaTrackerAreNotOmitted(t *testing.T) {
	requireDisabledTrackerRefusal(t, 1)
}

func TestClosedIssuesOfADisabledGiteaTrackerAreNotOmitted(t *testing.T) {
	knownbug.Run(t, "An error is expected but got nil", func(t *testing.T) { requireDisabledTrackerRefusal(t, 0) })
}

func TestGiteaAccountForIssuesReadsARepositoryWithoutPullRequests(t *testing.T) {
	knownbug.Run(t, "hides the pull requests", func(t *testing.T) {
		server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if strings.HasSuffix(request.URL.Path, "/records") {
				return object{"has_issues": true, "has_pull_requests": true, "open_pr_counter": 0}
			}
			writer.Header().Set("X-Total-Count", "0")
			if request.URL.Query().Get("type") == "pulls" {
				writer.WriteHeader(http.StatusNotFound)
			}
			return []object{}
		})
		_, err := walkRows(t, openConnector(t, server.url, presetEntries["gitea"]), source.PageRequest{})
		require.NoError(t, err)
	})
}
