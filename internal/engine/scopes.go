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
	e.fetchScopes(ctx, scopeByName)
	return list
}

// fetchScopes replaces the scope of each source.ScopeFetcher in scopeByName, whose keys are configured sources.
func (e *Engine) fetchScopes(ctx context.Context, scopeByName map[string]*string) {
	var requests sync.WaitGroup
	for name, scope := range scopeByName {
		bound := e.sourcesByName[name]
		if fetcher, canFetch := source.As[source.ScopeFetcher](bound.Connector); canFetch {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, min(bound.Policy.GetTimeout(), maxScopeTimeout))
				defer cancel()
				*scope = fetcher.FetchScope(ctx)
			})
		}
	}
	requests.Wait()
}
