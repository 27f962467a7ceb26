//go:build connectors

package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestGiteaListWithAHiddenUnitIsRefused(t *testing.T) {
	t.Parallel()
	gitea := testserver.StartGitea(t, nil)
	address, server := "http://"+gitea.Address(), newGiteaAPI(t, gitea)
	server.baseURL = address + "/api/v1"
	const repositoryPath = "/repos/acme/records"
	server.sendJSON(http.MethodPost, "/orgs", object{"username": "acme"})
	server.sendJSON(http.MethodPost, "/orgs/acme/repos", object{"name": "records", "private": true, "auto_init": true})
	server.sendJSON(http.MethodPost, repositoryPath+"/issues", object{"title": "invoice"})
	ownerEntry := strings.Replace(formatGiteaEntry(gitea), "reader", "acme", 1)
	owner := openConnector(t, address, ownerEntry)
	for _, isEnabled := range []bool{false, true} {
		server.sendJSON(http.MethodPatch, repositoryPath, object{"has_pull_requests": isEnabled})
		checkQueries(t, owner, map[string]string{"*": "1"})
	}

	server.sendJSON(http.MethodPost, repositoryPath+"/contents/b.txt", object{"content": "Ygo=", "branch": "main", "new_branch": "change"})
	server.sendJSON(http.MethodPost, repositoryPath+"/pulls", object{"title": "change", "base": "main", "head": "change"})
	auditorEntry := strings.Replace(ownerEntry, gitea.Token, gitea.CreateUser("dana"), 1)
	team := server.sendJSON(http.MethodPost, "/orgs/acme/teams",
		object{"name": "audit", "includes_all_repositories": true, "units_map": object{"repo.issues": "read"}})
	server.sendJSON(http.MethodPut, "/teams/"+team.Get("id").Raw+"/members/dana", nil)
	checkQueries(t, owner, map[string]string{"invoice": "1", "change": "2"})
	conformance.RequireFailure(t, openConnector(t, address, auditorEntry), source.PageRequest{}, api.SourceInvalidResponse, "hides the pull requests")
	issuesOnly := openConnector(t, address, auditorEntry+"request: {query: {type: issues}}")
	checkQueries(t, issuesOnly, map[string]string{"*": "1"})
	assert.Contains(t, runCheckOf(t, openConnector(t, address, auditorEntry)), "change units: [issues]")
	checkQueries(t, openConnector(t, address, auditorEntry+"units: [issues]"), map[string]string{"*": "1"})
	checkQueries(t, openConnector(t, address, ownerEntry+"units: [pulls]"), map[string]string{"*": "2"})

	server.sendJSON(http.MethodPatch, repositoryPath+"/issues/1", object{"state": "closed"})
	server.sendJSON(http.MethodPatch, repositoryPath, object{"has_issues": false})
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		request := api.SearchRequest{Query: "*"}
		assert.Equal(t, []bool{true}, listUnverifiedFlags(t, openEngine(owner), request), "a closed issue is hidden")
		declared := openEngine(openConnector(t, address, ownerEntry+"units: [issues, pulls]"))
		assert.ErrorContains(t, walkEngine(t, declared, request, nil).err, "hides the issues")
	})
	server.sendJSON(http.MethodPatch, repositoryPath, object{"has_issues": true})
	server.sendJSON(http.MethodPatch, repositoryPath+"/issues/1", object{"state": "open"})

	server.sendJSON(http.MethodPatch, repositoryPath, object{"has_issues": false})
	conformance.RequireFailure(t, owner, source.PageRequest{}, api.SourceInvalidResponse, "hides the issues")

	server.sendJSON(http.MethodPatch, repositoryPath, object{"has_issues": true})
	server.sendJSON(http.MethodDelete, repositoryPath+"/issues/1", nil)
	for _, settings := range []object{{"has_issues": true, "external_tracker": object{"external_tracker_url": "https://tickets.example"}}, {"has_issues": false}} {
		server.sendJSON(http.MethodPatch, repositoryPath, settings)
		checkQueries(t, owner, map[string]string{"*": "2"})
	}
}
