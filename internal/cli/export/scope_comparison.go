package export

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/ledger"
)

// web/static/assets/model/export/manifest.js has the same rules.
var (
	// scopeAddressPattern matches a scope up to the server's address, which is the last text of that form. A bucket without a path is
	// named by its host, which is not matched.
	scopeAddressPattern = regexp.MustCompile(`(?s)^(.*)(?: on [^ ;]+(?:;|$|, without the rows )| the bucket [^ /;]+/)`)
	// excludedFoldersPattern matches exclude_folders of an IMAP source, which version 0.4.0 and earlier did not sort.
	excludedFoldersPattern = regexp.MustCompile(`, except (.+?), of `)
	// graphMailboxesPattern matches variables.mailbox in the description of the preset graph_mail.
	graphMailboxesPattern = regexp.MustCompile(`(?s)^the messages of the mailboxes (.+), without archive mailboxes `)
	// scopeIDPattern matches the id of a REST scope, which alone decides whether two such scopes are equal.
	scopeIDPattern = regexp.MustCompile(` \(scope [0-9a-f]{8}\)$`)
	// mailboxHashPattern matches the hash of the mailboxes of an IMAP source.
	mailboxHashPattern = regexp.MustCompile(`( listed mailboxes) \(list [0-9a-f]+\)`)
	// scopeRemarkPattern matches the parts of an IMAP or S3 scope that select no row, and that releases state differently.
	scopeRemarkPattern = regexp.MustCompile(`( listed mailboxes) <[^<>]*>|; (?:time is when an object was last uploaded|not searched: ).*$`)
)

// hasDifferentScopes reports whether any two of scopes can select different rows.
func hasDifferentScopes(scopes []string) bool {
	for index, scope := range scopes {
		if slices.ContainsFunc(scopes[:index], func(other string) bool { return !isSameScope(scope, other) }) {
			return true
		}
	}
	return false
}

func getScopeID(scope string) string { return scopeIDPattern.FindString(scope) }

// lacksOnlyMailboxHash reports whether earlier, as version 0.4.0 states it, is the text of present without the hash of its mailboxes.
func lacksOnlyMailboxHash(earlier, present string) bool {
	return mailboxHashPattern.MatchString(present) && isSameScope(earlier, mailboxHashPattern.ReplaceAllString(present, "$1"))
}

func isSameScope(left, right string) bool {
	left, leftIDHash := ledger.SplitIDHash(left)
	right, rightIDHash := ledger.SplitIDHash(right)
	if leftIDHash != rightIDHash && leftIDHash != "" && rightIDHash != "" {
		return false
	}
	if leftID, rightID := getScopeID(left), getScopeID(right); leftID != "" && rightID != "" {
		return leftID == rightID
	}
	return left == right || normalizeScope(left) == normalizeScope(right)
}

// normalizeScope removes the address, whose change keeps every position, and what only some releases state,
// and sorts the lists whose order has no effect.
func normalizeScope(scope string) string {
	scope = scopeRemarkPattern.ReplaceAllString(scopeIDPattern.ReplaceAllString(redactScope(scope), ""), "$1")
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
