package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

// startDisabledTracker serves a repository that lists the pull request 2, and hides the issue 1.
func startDisabledTracker(t *testing.T, openIssueCount int) *mockAPI {
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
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
}

func TestOpenIssuesOfADisabledGiteaTrackerAreNotOmitted(t *testing.T) {
	_, err := walkRows(t, openConnector(t, startDisabledTracker(t, 1).url, presetEntries["gitea"]), source.PageRequest{})
	require.ErrorContains(t, err, "hides the issues")
}

func TestClosedIssuesOfADisabledGiteaTrackerAreNotOmitted(t *testing.T) {
	address, request := startDisabledTracker(t, 0).url, api.SearchRequest{Query: "*"}
	assert.Contains(t, runCheckOf(t, openConnector(t, address, presetEntries["gitea"])), "change units: [pulls]")
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		openNode := func(units string) *engine.Engine {
			return openEngine(openConnector(t, address, presetEntries["gitea"]+units))
		}
		assert.Equal(t, []bool{true}, listUnverifiedFlags(t, openNode(""), request))
		require.ErrorContains(t, walkEngine(t, openNode("units: [issues, pulls]"), request, nil).err, "hides the issues")
		assert.Equal(t, []bool{false}, listUnverifiedFlags(t, openNode("units: [pulls]"), request))
		assert.Equal(t, walk{ids: []string{"2"}}, walkEngine(t, openNode("units: [pulls]"), request, nil))
	})
}

func TestGiteaAccountForIssuesReadsARepositoryWithoutPullRequests(t *testing.T) {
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
	for units, expected := range map[string]bool{"": true, "units: [issues]": false} {
		isUnverified := false
		_, err := walkRows(t, openConnector(t, server.url, presetEntries["gitea"]+units), source.PageRequest{IsUnverified: &isUnverified})
		require.NoError(t, err)
		assert.Equal(t, expected, isUnverified, units)
	}
	scope := openConnector(t, server.url, presetEntries["gitea"]+"units: [issues]").(source.ScopeDescriber).DescribeScope()
	assert.Contains(t, scope, "the issues of the Gitea repository")
}
