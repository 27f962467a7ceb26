package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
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
	isStale := e.fetchScopes(ctx, scopeByName)
	for index := range list.Sources {
		list.Sources[index].IsScopeStale = isStale[list.Sources[index].Name]
	}
	return list
}

// scopePollInterval separates the requests of an export for the scopes. Gateways behind a balancer can change without ending its stream.
const scopePollInterval = 5 * time.Second

// scopeTracker follows the scopes during one run of an export.
type scopeTracker struct {
	// fetchTime, state and scopeByName belong to the last fetch.
	fetchTime   time.Time
	state       *merge.State
	scopeByName map[string]string
	isStated    map[sourceScope]bool
}

type sourceScope struct{ sourceName, scope string }

// emitAfterReplyScopes emits page. Heartbeats precede it with each scope of a gateway's reply that the run would not state otherwise:
// a checkpoint holds one scope for each source, and the last page has no checkpoint.
func (s *scopeTracker) emitAfterReplyScopes(run *walkRun, page *Page, emit func(*Page) error) error {
	for name, scope := range page.ScopeBySource {
		s.isStated[sourceScope{name, scope}] = true
	}
	for _, exported := range page.ExportedSources {
		s.isStated[sourceScope{exported.Source, exported.Scope}] = true
	}
	for index, name := range run.sourceNames {
		for _, scope := range run.scopeLogs[index].ListScopes() {
			if s.isStated[sourceScope{name, scope}] {
				continue
			}
			s.isStated[sourceScope{name, scope}] = true
			heartbeat := newHeartbeatPage(page.PageToken)
			heartbeat.SourceNames, heartbeat.ScopeBySource = []string{name}, map[string]string{name: scope}
			if err := emit(heartbeat); err != nil {
				return err
			}
		}
	}
	return emit(page)
}

// addScopes sets page.ScopeBySource if a fetch is due and finds a scope that the last one did not.
func (s *scopeTracker) addScopes(ctx context.Context, run *walkRun, page *Page) {
	if time.Since(s.fetchTime) < scopePollInterval {
		return
	}
	fetched := run.fetchActiveScopes(ctx, cmp.Or(s.state, run.token.State), page.UnavailableSources)
	for name, scope := range fetched {
		if scope != s.scopeByName[name] {
			page.ScopeBySource = fetched
		}
	}
	s.fetchTime, s.state, s.scopeByName = time.Now(), run.state, fetched
}

// fetchActiveScopes returns the present scopes of the sources that the run can read from start. It asks no gateway in failures.
func (r *walkRun) fetchActiveScopes(ctx context.Context, start *merge.State, failures []api.SourceFailure) map[string]string {
	scopeByName := map[string]*string{}
	for index, bound := range r.sources {
		if !start.Sources[index].HasRemainingRows() || r.checkSource(index) != nil {
			continue
		}
		_, needsRequest := source.As[source.ScopeFetcher](bound.Connector)
		if !needsRequest || !slices.ContainsFunc(failures, func(failure api.SourceFailure) bool { return failure.Source == bound.Name }) {
			var info api.SourceInfo
			bound.describe(&info)
			scopeByName[bound.Name] = &info.Scope
		}
	}
	r.engine.fetchScopes(ctx, scopeByName)
	activeScopes := map[string]string{}
	for name, scope := range scopeByName {
		if *scope != "" {
			activeScopes[name] = *scope
		}
	}
	return activeScopes
}

// fetchScopes replaces the scope of each source.ScopeFetcher in scopeByName, whose keys are configured sources. Without an answer,
// that is the last known one, and isStale has the name.
func (e *Engine) fetchScopes(ctx context.Context, scopeByName map[string]*string) (isStale map[string]bool) {
	isStale = map[string]bool{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for name, scope := range scopeByName {
		bound := e.sourcesByName[name]
		if fetcher, canFetch := source.As[source.ScopeFetcher](bound.Connector); canFetch {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, min(bound.Policy.GetTimeout(), maxScopeTimeout))
				defer cancel()
				fetched, isCurrent := fetcher.FetchScope(ctx)
				mutex.Lock()
				defer mutex.Unlock()
				*scope, isStale[name] = fetched, !isCurrent && fetched != ""
			})
		}
	}
	requests.Wait()
	return isStale
}
