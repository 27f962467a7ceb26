package export

import (
	"context"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

// sourceHistory holds what the runs of an export have seen of one source. The summary has only the configuration of the last batch.
type sourceHistory struct {
	// Scopes holds the distinct scopes, the oldest first.
	Scopes     []string `json:"scopes,omitempty"`
	HadContent bool     `json:"had_content,omitempty"`
	// ScopesBeforeRestart is that of SearchedSource.
	ScopesBeforeRestart []string `json:"scopes_before_restart,omitempty"`
}

// recordSources sets sourceInfoByName and adds it to the state. It precedes the stream, which may take the caller's only slot of user_limits.
func (e *exporter) recordSources(ctx context.Context) (err error) {
	e.sourceInfoByName, err = e.fetchSourceInfo(ctx)
	if e.state.HistoryBySource == nil || e.state.PageToken == "" {
		e.state.HistoryBySource = map[string]sourceHistory{}
	}
	unreadNames := e.listUnreadSources(ctx)
	for name, info := range e.sourceInfoByName {
		history := e.state.HistoryBySource[name]
		if info.Scope != "" && !info.IsScopeStale && !slices.Contains(history.Scopes, info.Scope) && !slices.Contains(unreadNames, name) {
			history.Scopes = append(history.Scopes, info.Scope)
		}
		history.HadContent = history.HadContent || info.HasContent
		e.state.HistoryBySource[name] = history
	}
	return err
}

// recordScopes adds the scopes in which a stream reads. A reload or another node can change them within one run.
func (e *exporter) recordScopes(scopeBySource map[string]string) {
	for name, scope := range scopeBySource {
		if history := e.state.HistoryBySource[name]; !slices.Contains(history.Scopes, scope) {
			history.Scopes = append(history.Scopes, scope)
			e.state.HistoryBySource[name] = history
		}
	}
}

// listUnreadSources returns the sources with a new scope that the stream will not read, because they are exhausted or their position is void.
func (e *exporter) listUnreadSources(ctx context.Context) (names []string) {
	hasNewScope := func(name string) bool {
		scopes := e.state.HistoryBySource[name].Scopes
		return len(scopes) > 0 && !slices.Contains(scopes, e.sourceInfoByName[name].Scope)
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(e.sourceInfoByName)), hasNewScope) {
		return nil
	}
	explanation, err := e.server.Explain(ctx, api.ExplainRequest{SearchRequest: api.SearchRequest{PageToken: e.state.PageToken}})
	if err != nil { // Every new scope is then recorded.
		return nil
	}
	for _, source := range explanation.Sources {
		if hasNewScope(source.Source) && (source.Status == api.StatusReconfigured || source.Status == api.StatusExhausted) {
			names = append(names, source.Source)
		}
	}
	return names
}

// recordRestart leaves only the present scope in the Scopes of sourceName, since the stream reads all of that scope.
func (e *exporter) recordRestart(sourceName string) {
	history, scope := e.state.HistoryBySource[sourceName], e.sourceInfoByName[sourceName].Scope
	if scope == "" {
		return
	}
	history.ScopesBeforeRestart, history.Scopes = uniteNames(history.ScopesBeforeRestart, history.Scopes), nil
	if !e.sourceInfoByName[sourceName].IsScopeStale {
		history.ScopesBeforeRestart = slices.DeleteFunc(history.ScopesBeforeRestart, func(earlier string) bool { return earlier == scope })
		history.Scopes = []string{scope}
	}
	e.state.HistoryBySource[sourceName] = history
}

// addHistory sets EarlierScopes, ScopesBeforeRestart, and the Scope of a retired source or of one with isScopeStale.
func (s *SearchedSource) addHistory(history sourceHistory, isScopeStale bool) {
	if (s.Type == "" || isScopeStale) && len(history.Scopes) > 0 {
		s.Scope = history.Scopes[len(history.Scopes)-1]
	}
	for _, scope := range history.ScopesBeforeRestart {
		s.ScopesBeforeRestart = uniteNames(s.ScopesBeforeRestart, []string{redactEarlierScope(scope, s.Scope)})
	}
	for _, scope := range history.Scopes {
		if scope = redactEarlierScope(scope, s.Scope); s.Scope != "" && scope != redactScope(s.Scope) && !slices.Contains(s.EarlierScopes, scope) {
			s.EarlierScopes = append(s.EarlierScopes, scope)
		}
	}
}

func (s *SearchedSource) hasChangedScope() bool {
	return hasDifferentScopes(append([]string{s.Scope}, s.EarlierScopes...))
}
