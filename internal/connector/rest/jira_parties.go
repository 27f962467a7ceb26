package rest

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// The ends of the paths in the preset jira that read the addresses of users.
const (
	jiraPartiesSuffix      = "|@jira_parties"
	jiraLacksAddressSuffix = "|@jira_lacks_address"
)

// jiraAssetsPart is the key of response.unsearchable in the preset jira.
const jiraAssetsPart = "objects of Assets"

// listJiraParties implements the path "@jira_parties". It returns the names and the visible addresses of users, a user of Jira or an
// array of them. A single user without an address gives only the name.
func listJiraParties(users, _ string) string {
	parsed := gjson.Parse(users)
	if !parsed.IsArray() && parsed.Get("emailAddress").Str == "" {
		return parsed.Get("displayName").Raw
	}
	var values []string
	for _, user := range parsed.Array() {
		for _, member := range []string{"displayName", "emailAddress"} {
			if value := user.Get(member); value.Str != "" {
				values = append(values, value.Raw)
			}
		}
	}
	return formatArray(values)
}

// lacksJiraAddress implements the path "@jira_lacks_address". It is true if users has a person whose privacy settings hide the address.
func lacksJiraAddress(users, _ string) string {
	return strconv.FormatBool(slices.ContainsFunc(gjson.Parse(users).Array(), func(user gjson.Result) bool {
		return user.IsObject() && user.Get("emailAddress").Str == "" && user.Get("accountType").Str != "app"
	}))
}

// cloneWithoutJiraAddresses returns the connector for a walk with source.RuleRevisionFormat6, whose rows have only the names of
// users, and list no objects of Assets.
func (c *connector) cloneWithoutJiraAddresses() *connector {
	selectNames := func(members []memberMapping) []memberMapping {
		members = slices.Clone(members)
		for index, member := range members {
			if users, hasSuffix := strings.CutSuffix(member.paths[0], jiraPartiesSuffix); hasSuffix && !member.isList {
				members[index].paths = []string{users + ".displayName"}
			}
		}
		return members
	}
	cloned, options := *c, *c.options
	cloned.options, cloned.members, cloned.details = &options, selectNames(c.members), nil
	for _, detail := range c.details {
		copied := *detail
		copied.members = selectNames(detail.members)
		cloned.details = append(cloned.details, &copied)
	}
	options.Response.UnknownAddresses = maps.Clone(options.Response.UnknownAddresses)
	maps.DeleteFunc(options.Response.UnknownAddresses, func(_, path string) bool { return strings.HasSuffix(path, jiraLacksAddressSuffix) })
	options.Response.Unsearchable = maps.Clone(options.Response.Unsearchable)
	delete(options.Response.Unsearchable, jiraAssetsPart)
	return &cloned
}
