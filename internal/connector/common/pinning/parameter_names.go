package pinning

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
)

const scopeNouns = `tenant|org|organi[sz]ation|company|account|workspace|project|space|site|database|mailbox`

// The patterns classify a constant parameter of a REST request by the result of normalizeName. A name that can also select rows,
// such as user, ticket or project_key, must not count as harmless.
var (
	credentialNamePattern = regexp.MustCompile(`(token|secret|pass_?(word|wd|phrase|code)|signature|credentials?|authorization)$|` +
		`(^|_)(auth|sig|pass|pwd?|jwt)$|access_?key_?id$|(alf|auth|login)_?ticket$|` +
		`(api|access|admin|app|application|auth|client|consumer|developer|licen[cs]e|master|private|secret|security|service|session|subscription|ws)_?key$`)
	limitNamePattern = regexp.MustCompile(`(^|(page|rows?|results?|records?|items?|max|query|search|size|sysparm|time)_?)limit$|` +
		`(timeout(_ms|_seconds)?|(page|batch)_?size|per_?page|max_?(results|items|records|rows|count))$|^(size|top|take|count|rows)$`)
	memberListNamePattern = regexp.MustCompile(`(fields|select|expand)$`)
	sortNamePattern       = regexp.MustCompile(`sort|order|direction`)
	filterNamePattern     = regexp.MustCompile(`search|query|match|filter|where`)
	conditionPathPattern  = regexp.MustCompile(`(^|_)(filters?|where|match|terms?)_`)
	clientSecretPattern   = regexp.MustCompile(`client_?secret`)
	scopeHeaderPattern    = regexp.MustCompile(`(^|_)(` + scopeNouns + `)(id|_|$)`)

	wordBoundaryPattern = regexp.MustCompile(`([a-z])([A-Z])|[^A-Za-z]+`)
)

// normalizeName returns the words of keys in lower case, joined by underscores.
func normalizeName(keys ...string) string {
	return strings.ToLower(strings.Trim(wordBoundaryPattern.ReplaceAllString(strings.Join(keys, "_"), "${1}_$2"), "_"))
}

// IsCredentialName reports whether name is that of a credential, and not the id of a resource such as folder_token.
func IsCredentialName(name string) bool {
	name = normalizeName(name)
	return credentialNamePattern.MatchString(name) && !resourceTokenPattern.MatchString(name)
}

// isHarmlessParameter reports whether s is a credential, a numeric limit, or a list of the members that a reply has.
func isHarmlessParameter(s setting, entryValues []config.Value) bool {
	name, path := normalizeName(s.Keys[len(s.Keys)-1]), normalizeName(s.subkeys...)
	if conditionPathPattern.MatchString(path) {
		return false
	}
	if name == "client_id" || name == "clientid" { // Without a secret it may name a customer.
		return slices.ContainsFunc(entryValues, hasClientSecret)
	}
	if name == "key" || memberListNamePattern.MatchString(name) {
		return !sortNamePattern.MatchString(path) && !filterNamePattern.MatchString(path)
	}
	_, err := strconv.Atoi(strings.TrimRight(s.Text, "ms")) // A timeout may have a unit.
	return credentialNamePattern.MatchString(name) || err == nil && limitNamePattern.MatchString(name)
}

// hasClientSecret reports whether value is a parameter or a header for the secret of an OAuth client, or a url with that parameter.
func hasClientSecret(value config.Value) bool {
	name := normalizeName(value.Keys...)
	if name == "url" {
		return clientSecretPattern.MatchString(normalizeName(value.Text))
	}
	return value.Keys[0] == "request" && clientSecretPattern.MatchString(name)
}
