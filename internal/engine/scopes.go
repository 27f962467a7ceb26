package engine

import (
	"context"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// sourceListTimeout bounds the delay of the list of sources by a gateway that is silent.
const sourceListTimeout = 2 * time.Second

// maxScopeTimeout bounds the wait at the end of an export, which sends no heartbeat meanwhile.
const maxScopeTimeout = 10 * time.Second

// FetchSources is ListSources with the scopes that the gateways state now.
func (e *Engine) FetchSources(ctx context.Context, caller Caller) api.SourceList {
	ctx, cancel := context.WithTimeout(ctx, sourceListTimeout)
	defer cancel()
	list, scopeByName := e.ListSources(caller), map[string]*string{}
	for index := range list.Sources {
		scopeByName[list.Sources[index].Name] = &list.Sources[index].Scope
	}
	e.fetchScopes(ctx, scopeByName, true)
	return list
}

// fetchActiveScopes returns the present scopes of the sources that the run can read.
func (r *walkRun) fetchActiveScopes(ctx context.Context) map[string]string {
	scopeByName := map[string]*string{}
	for index, bound := range r.sources {
		if r.token.State.Sources[index].HasRemainingRows() && r.checkSource(index) == nil {
			var info api.SourceInfo
			bound.describe(&info)
			scopeByName[bound.Name] = &info.Scope
		}
	}
	r.engine.fetchScopes(ctx, scopeByName, false)
	activeScopes := map[string]string{}
	for name, scope := range scopeByName {
		if *scope != "" {
			activeScopes[name] = *scope
		}
	}
	return activeScopes
}

// fetchScopes replaces the scope of each source.ScopeFetcher in scopeByName, whose keys are configured sources. Without an answer,
// that is the last known one if allowsStale is true, and otherwise "".
func (e *Engine) fetchScopes(ctx context.Context, scopeByName map[string]*string, allowsStale bool) {
	var requests sync.WaitGroup
	for name, scope := range scopeByName {
		bound := e.sourcesByName[name]
		if fetcher, canFetch := source.As[source.ScopeFetcher](bound.Connector); canFetch {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, min(bound.Policy.GetTimeout(), maxScopeTimeout))
				defer cancel()
				*scope = ""
				if fetched, isCurrent := fetcher.FetchScope(ctx); isCurrent || allowsStale {
					*scope = fetched
				}
			})
		}
	}
	requests.Wait()
}
