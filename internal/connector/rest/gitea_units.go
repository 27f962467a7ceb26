package rest

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const giteaRepositoryPath = "/api/v1/repos/{owner}/{repository}"

// giteaUnit is a kind of row that Gitea enables and grants separately.
type giteaUnit struct {
	// listType is the value of the list's parameter type, and of the setting units.
	name, listType, otherListType string
	isPullRequest                 bool
	// enabledPath and openCountPath are paths in the repository.
	enabledPath, openCountPath string
}

var giteaUnits = []giteaUnit{
	{name: "issues", listType: "issues", otherListType: "pulls", enabledPath: "internal_tracker", openCountPath: "open_issues_count"},
	{
		name: "pull requests", listType: "pulls", otherListType: "issues", isPullRequest: true,
		enabledPath: "has_pull_requests", openCountPath: "open_pr_counter",
	},
}

func (v validator) checkUnits() error {
	err := v.requireThat(v.Units == nil || v.isGitea() && len(v.Units) > 0, "units", "expected issues, pulls or both, with preset gitea")
	for _, name := range v.Units {
		err = cmp.Or(err, v.requireChoice("units", name, "issues", "pulls"))
	}
	return err
}

func (o *options) isGitea() bool { return strings.EqualFold(o.Preset, "gitea") }

// selectGiteaUnits restricts the list and the description to the unit of an entry that declares only one.
func (o *options) selectGiteaUnits() {
	o.Units = slices.Compact(slices.Sorted(slices.Values(o.Units)))
	for _, unit := range giteaUnits {
		if !o.isGitea() || !slices.Equal(o.Units, []string{unit.listType}) {
			continue
		}
		o.Request.Query["type"] = alternatives{template(unit.listType)}
		for index, text := range o.Description {
			o.Description[index] = template(strings.Replace(string(text), "issues and pull requests", unit.name, 1))
		}
	}
}

// checkGiteaUnits asks for each unit that read lacks. Gitea omits a unit that is disabled or not granted from its list without
// notice, but refuses a request for only that type. counts can make that request unnecessary.
func (c *connector) checkGiteaUnits(
	ctx context.Context, request source.PageRequest, read *page, counts unitCounts,
) error {
	hasType := len(c.Request.Query["type"]) > 0 || c.baseURL.Query().Has("type")
	if !c.isGitea() || c.Request.Path != giteaRepositoryPath+"/issues" || hasType {
		return nil
	}
	var lacking, hasRows unitSelection
	for index, unit := range giteaUnits {
		isOfUnit := func(item gjson.Result) bool { return item.Get("pull_request").IsObject() == unit.isPullRequest }
		lacking[index], hasRows[index] = !slices.ContainsFunc(read.items, isOfUnit), counts[index] > 0
		if !lacking[index] || counts.provesListed(index, read.total) {
			continue
		}
		err := httpsource.RetryRowRequest(ctx, func() error {
			if isHidden, err := c.isGiteaUnitHidden(ctx, request.Memory, unit); !isHidden {
				return err
			}
			lacking[index] = false // A hidden unit has no count.
			return c.checkHiddenUnit(ctx, request, read, unit)
		})
		if err != nil {
			return err
		}
	}
	c.countedUnits.Store(selectCountedUnits(lacking, hasRows))
	return nil
}

// checkHiddenUnit fails if unit is declared or has rows. A hidden unit may have closed rows that nothing shows, so any
// other makes the source unverified.
func (c *connector) checkHiddenUnit(ctx context.Context, request source.PageRequest, read *page, unit giteaUnit) error {
	repository, err := c.fetchGiteaRepository(ctx, request.Memory)
	if err != nil {
		return err
	}
	// Both units take their numbers from one sequence.
	skipsNumbers := slices.ContainsFunc(read.items, func(item gjson.Result) bool { return item.Get("number").Int() > read.total })
	if len(c.Units) > 0 || isTruthy(repository.Get(unit.openCountPath)) || isTruthy(repository.Get(unit.enabledPath)) && skipsNumbers {
		return newInvalidReplyError("Gitea hides the %s of the repository; enable them and let the account read them, "+
			"or set units: [%s]", unit.name, unit.otherListType)
	}
	reportUnverified(request)
	return nil
}

func (c *connector) isGiteaUnitHidden(ctx context.Context, memory source.MemoryAccount, unit giteaUnit) (bool, error) {
	parameters := map[string]alternatives{"type": {template(unit.listType)}, "limit": {"1"}, "page": {"1"}}
	received, err := c.fetchResource(ctx, resource{Path: c.Request.Path, Query: parameters}, c.bindVariables(), memory)
	return received != nil && received.status == http.StatusNotFound, ignoreRejection(err)
}

// diagnoseGiteaUnits prints the declaration for a repository that hides a unit.
func (c *connector) diagnoseGiteaUnits(ctx context.Context) (findings []source.Finding) {
	if !c.isGitea() || len(c.Units) > 0 || len(c.Request.Query["type"]) > 0 {
		return nil
	}
	for _, unit := range giteaUnits {
		if isHidden, _ := c.isGiteaUnitHidden(ctx, nil, unit); isHidden { // Paging shows any other failure.
			findings = append(findings, source.Finding{
				Message: "Gitea hides the " + unit.name + " of the repository, so searches are refused or list the source in unverified_sources",
				Change:  "units: [" + unit.otherListType + "]",
			})
		}
	}
	return findings
}
