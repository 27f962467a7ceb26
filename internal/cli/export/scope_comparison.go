package export

import (
	"regexp"
	"slices"
	"strings"
)

// web/static/assets/model/export/manifest.js has the same rules.
var (
	// scopeAddressPattern matches a scope up to the server's address, which is the last text of that form. A bucket without a path is
	// named by its host, which is not matched.
	scopeAddressPattern = regexp.MustCompile(`(?s)^(.*)(?: on [^ ;]+(?:;|$|, without the rows )| the bucket [^ /;]+/)`)
	// excludedFoldersPattern matches exclude_folders of an IMAP source, which dfc307c and earlier releases did not sort.
	excludedFoldersPattern = regexp.MustCompile(`, except (.+?), of `)
	// graphMailboxesPattern matches variables.mailbox in the description of the preset graph_mail.
	graphMailboxesPattern = regexp.MustCompile(`(?s)^the messages of the mailboxes (.+), without archive mailboxes `)
)

// hasDifferentScopes reports whether any two of scopes can select different rows.
func hasDifferentScopes(scopes []string) bool {
	return slices.ContainsFunc(scopes, func(scope string) bool { return normalizeScope(scope) != normalizeScope(scopes[0]) })
}

// normalizeScope removes the address, whose change keeps every position, and sorts the lists whose order has no effect.
func normalizeScope(scope string) string {
	scope = scopeAddressPattern.ReplaceAllString(scope, "$1")
	scope = sortScopeList(scope, excludedFoldersPattern, func(list string) []string { return strings.Split(list, ", ") })
	return sortScopeList(scope, graphMailboxesPattern, splitMailboxes)
}

// sortScopeList replaces the first group of pattern in scope by the sorted, distinct results of splitList.
func sortScopeList(scope string, pattern *regexp.Regexp, splitList func(string) []string) string {
	match := pattern.FindStringSubmatchIndex(scope)
	if match == nil {
		return scope
	}
	start, end := match[2], match[3]
	return scope[:start] + strings.Join(uniteNames(splitList(scope[start:end]), nil), ", ") + scope[end:]
}

// splitMailboxes returns the names of the partitions that list selects.
func splitMailboxes(list string) (names []string) {
	for name := range strings.SplitSeq(strings.ToLower(list), ",") {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}
