package export

import "regexp"

// requestPathPattern matches the request path in the scope of a REST source without a description, as 0.6.0 and earlier
// releases state it. Any part of it can be a credential. web/static/assets/model/export/manifest.js has the same rules.
var requestPathPattern = regexp.MustCompile(`^the rows of /\S*`)

// undisclosedScope replaces the text of an earlier release that no present scope confirms as free of credentials.
const undisclosedScope = "another scope, described by an earlier release"

// redactScope returns scope as present releases state it.
func redactScope(scope string) string {
	return requestPathPattern.ReplaceAllLiteralString(scope, "the rows of the API")
}

// redactEarlierScope is redactScope for a scope that presentScope has replaced. An earlier release also expanded
// credentials in the description of a REST source, where no pattern finds them.
func redactEarlierScope(scope, presentScope string) string {
	if getScopeID(presentScope) != "" && getScopeID(scope) == "" && !isSameScope(scope, presentScope) {
		return undisclosedScope
	}
	return redactScope(scope)
}

// redactScopes applies redactScope to a manifest that is about to be written, whichever release has supplied its scopes.
func (m *Manifest) redactScopes() {
	for index := range m.SourcesSearched {
		searched := &m.SourcesSearched[index]
		searched.Scope = redactScope(searched.Scope)
		for _, scopes := range [][]string{searched.EarlierScopes, searched.ScopesBeforeRestart} {
			for index, scope := range scopes {
				scopes[index] = redactScope(scope)
			}
		}
	}
	for index := range m.SourcesLeftOut {
		m.SourcesLeftOut[index].Scope = redactScope(m.SourcesLeftOut[index].Scope)
	}
}
