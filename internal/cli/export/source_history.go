package export

import (
	"context"
	"regexp"
	"slices"
)

// scopeAddressPattern matches the server's address in a scope. A bucket without a path is named by its host, which is not matched.
var scopeAddressPattern = regexp.MustCompile(` on [^ ;]+(?:;|$)| the bucket [^ /;]+/`)

// sourceHistory holds what the runs of an export have seen of one source. The summary has only the configuration of the last batch.
type sourceHistory struct {
	// Scopes holds the distinct scopes, the oldest first.
	Scopes     []string `json:"scopes,omitempty"`
	HadContent bool     `json:"had_content,omitempty"`
}

// recordSources sets sourceInfoByName and adds it to the state. It precedes the stream, which may take the caller's only slot of user_limits.
func (e *exporter) recordSources(ctx context.Context) (err error) {
	e.sourceInfoByName, err = e.fetchSourceInfo(ctx)
	if e.state.HistoryBySource == nil {
		e.state.HistoryBySource = map[string]sourceHistory{}
	}
	for name, info := range e.sourceInfoByName {
		history := e.state.HistoryBySource[name]
		if info.Scope != "" && !slices.Contains(history.Scopes, info.Scope) {
			history.Scopes = append(history.Scopes, info.Scope)
		}
		history.HadContent = history.HadContent || info.HasContent
		e.state.HistoryBySource[name] = history
	}
	return err
}

// addHistory sets EarlierScopes, and the Scope of a retired source.
func (s *SearchedSource) addHistory(history sourceHistory) {
	if s.Type == "" && len(history.Scopes) > 0 {
		s.Scope = history.Scopes[len(history.Scopes)-1]
	}
	for _, scope := range history.Scopes {
		if s.Scope != "" && scope != s.Scope {
			s.EarlierScopes = append(s.EarlierScopes, scope)
		}
	}
}

// hasChangedScope ignores a change of the address, which keeps every position.
func (s *SearchedSource) hasChangedScope() bool {
	return slices.ContainsFunc(s.EarlierScopes, func(earlier string) bool {
		return scopeAddressPattern.ReplaceAllString(earlier, "") != scopeAddressPattern.ReplaceAllString(s.Scope, "")
	})
}
