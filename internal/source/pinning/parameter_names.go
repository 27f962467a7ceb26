package pinning

import (
	"regexp"
	"strconv"
	"strings"
)

// The patterns classify a constant parameter of a REST request by the result of normalizeName. A name that can also select rows,
// such as user, ticket or project_key, must not count as harmless.
var (
	credentialNamePattern = regexp.MustCompile(`(token|secret|pass_?(word|wd|phrase|code)|signature|credentials?|authorization)$|` +
		`(^|_)(auth|sig|pass|pwd?|jwt)$|^(key|client_?id)$|(alf|auth|login)_?ticket$|` +
		`(api|access|app|application|auth|client|consumer|developer|licen[cs]e|private|secret|session|subscription|ws)_?key$`)
	limitNamePattern      = regexp.MustCompile(`(limit|timeout(_ms|_seconds)?|(page|batch)_?size|per_?page|max_?(results|items|records|rows|count))$|^(size|top|take|count|rows)$`)
	memberListNamePattern = regexp.MustCompile(`(fields|select|expand)$`)
	sortNamePattern       = regexp.MustCompile(`sort|order|direction`)
	filterNamePattern     = regexp.MustCompile(`search|query|match|filter|where`)
	scopeHeaderPattern    = regexp.MustCompile(`(^|_)(tenant|org|organi[sz]ation|company|account|workspace|project|space|site|database|mailbox)(id|_|$)`)

	wordBoundaryPattern = regexp.MustCompile(`([a-z])([A-Z])|[^A-Za-z]+`)
)

// normalizeName returns the words of keys in lower case, joined by underscores.
func normalizeName(keys ...string) string {
	return strings.ToLower(strings.Trim(wordBoundaryPattern.ReplaceAllString(strings.Join(keys, "_"), "${1}_$2"), "_"))
}

// isHarmlessParameter reports whether s is a credential, a numeric limit, or a list of the members that a reply has.
func isHarmlessParameter(s setting) bool {
	name, path := normalizeName(s.Keys[len(s.Keys)-1]), normalizeName(s.subkeys...)
	if name == "key" || memberListNamePattern.MatchString(name) {
		return !sortNamePattern.MatchString(path) && !filterNamePattern.MatchString(path)
	}
	_, err := strconv.Atoi(strings.TrimRight(s.Text, "ms")) // A timeout may have a unit.
	return credentialNamePattern.MatchString(name) || err == nil && limitNamePattern.MatchString(name)
}
