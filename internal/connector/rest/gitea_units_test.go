package rest

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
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
		return sliceWindow(rows, max(readInteger(request, "page")-1, 0)*limit, limit)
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

// unitRepository serves issueCount issues, followed by pullCount older pull requests. The mock serializes its requests.
type unitRepository struct {
	issueCount, pullCount int
	// hidesPullsFromList hides the pull requests when the list arrives, even if their count has been served.
	hidesPullsFromList, arePullsHidden atomic.Bool
}

func (r *unitRepository) serve(writer http.ResponseWriter, request *http.Request) any {
	if !strings.HasSuffix(request.URL.Path, "/issues") {
		return object{"has_issues": true, "has_pull_requests": true, "open_pr_counter": r.pullCount}
	}
	listType := request.FormValue("type")
	if listType == "" && r.hidesPullsFromList.Load() {
		r.arePullsHidden.Store(true)
	}
	// A count has the parameter state, and the probe after a list does not.
	hidesPulls := r.arePullsHidden.Load() && (listType == "" || request.FormValue("state") == "")
	if hidesPulls && listType == "pulls" {
		writer.WriteHeader(http.StatusNotFound)
		return object{}
	}
	rows := []object{}
	for number := r.issueCount + r.pullCount; number > 0; number-- {
		row := object{"number": number, "created_at": "2024-01-01T00:00:00Z"}
		if number > r.pullCount && listType != "pulls" {
			rows = append(rows, row)
		} else if number <= r.pullCount && listType != "issues" && !hidesPulls {
			row["pull_request"] = object{"merged": false}
			rows = append(rows, row)
		}
	}
	writer.Header().Set("X-Total-Count", strconv.Itoa(len(rows)))
	limit := readInteger(request, "limit")
	return sliceWindow(rows, (readInteger(request, "page")-1)*limit, limit)
}

// openUnitRepository returns a connector that has read the first page of repository twice.
func openUnitRepository(t *testing.T, repository *unitRepository) (*mockAPI, func() error) {
	server := startAPI(t, repository.serve)
	opened := openConnector(t, server.url, presetEntries["gitea"])
	readPage := func() error {
		_, _, err := conformance.FetchRows(t.Context(), opened, source.PageRequest{})
		return err
	}
	require.NoError(t, readPage())
	require.NoError(t, readPage())
	return server, readPage
}

func TestGiteaPageWithOneUnitNeedsNoRequestAfterItsList(t *testing.T) {
	for pullCount, expectedTypes := range map[int][]string{0: {"", "pulls"}, 3: {"", "issues", "pulls"}} {
		server, readPage := openUnitRepository(t, &unitRepository{issueCount: 120, pullCount: pullCount})
		server.mutex.Lock()
		server.requests = nil
		server.mutex.Unlock()
		require.NoError(t, readPage())
		var types []string
		server.mutex.Lock()
		for _, request := range server.requests {
			assert.Equal(t, "all", request.FormValue("state"), "a probe followed the list")
			types = append(types, request.FormValue("type"))
		}
		server.mutex.Unlock()
		assert.ElementsMatch(t, expectedTypes, types)
	}
}

func TestGiteaUnitHiddenBetweenItsCountAndTheListIsDetected(t *testing.T) {
	repository := &unitRepository{issueCount: 120, pullCount: 3}
	_, readPage := openUnitRepository(t, repository)
	repository.hidesPullsFromList.Store(true)
	require.ErrorContains(t, readPage(), "hides the pull requests")
}
