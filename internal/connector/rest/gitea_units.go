package rest

import (
	"context"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const giteaRepositoryPath = "/api/v1/repos/{owner}/{repository}"

// giteaUnit is a kind of row that Gitea enables and grants separately.
type giteaUnit struct {
	name, listType, otherListType string
	isPullRequest                 bool
	// usagePaths are paths in the repository. A value at any of them shows that the unit is enabled or has open rows.
	usagePaths []string
}

var giteaUnits = []giteaUnit{
	{name: "issues", listType: "issues", otherListType: "pulls", usagePaths: []string{"internal_tracker", "open_issues_count"}},
	{name: "pull requests", listType: "pulls", otherListType: "issues", isPullRequest: true, usagePaths: []string{"has_pull_requests", "open_pr_counter"}},
}

// checkGiteaUnits fails if items lack a unit that the repository uses and the account cannot read. Gitea omits such a unit
// from its list without notice, but refuses a request for only that type.
func (c *connector) checkGiteaUnits(ctx context.Context, memory source.MemoryAccount, items []gjson.Result) error {
	if c.Preset != "gitea" || c.Request.Path != giteaRepositoryPath+"/issues" || len(c.Request.Query["type"]) > 0 || c.baseURL.Query().Has("type") {
		return nil
	}
	for _, unit := range giteaUnits {
		if slices.ContainsFunc(items, func(item gjson.Result) bool { return item.Get("pull_request").IsObject() == unit.isPullRequest }) {
			continue
		}
		if err := httpsource.RetryRowRequest(ctx, func() error { return c.checkGiteaUnit(ctx, memory, unit) }); err != nil {
			return err
		}
	}
	return nil
}

func (c *connector) checkGiteaUnit(ctx context.Context, memory source.MemoryAccount, unit giteaUnit) error {
	probe := resource{Path: c.Request.Path, Query: map[string]alternatives{"type": {template(unit.listType)}, "limit": {"1"}, "page": {"1"}}}
	if received, err := c.fetchResource(ctx, probe, c.bindVariables(), memory); received == nil || received.status != http.StatusNotFound {
		return ignoreRejection(err)
	}
	repository, err := c.fetchGiteaRepository(ctx, memory)
	if err != nil || !slices.ContainsFunc(unit.usagePaths, func(path string) bool { return isTruthy(repository.Get(path)) }) {
		return err
	}
	return newInvalidReplyError("Gitea hides the %s of the repository; enable them and let the account read them, "+
		"or set request.query.type to %s", unit.name, unit.otherListType)
}
