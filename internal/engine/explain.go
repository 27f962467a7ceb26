package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// explanationMemoryFactor is the memory for each byte of a filter's text: the string, the JSON encoder's buffer and the response.
	explanationMemoryFactor = 4
	// maxCheapExplanationBytes keeps the explanations of long queries from displacing pages.
	maxCheapExplanationBytes = 1 << 20
)

// Explanation holds memory until Release.
type Explanation struct {
	api.Explanation
	lease *limiter.Lease
}

// Release returns the memory. The caller calls it once the response is written.
func (e *Explanation) Release() { e.lease.Release() }

// Explain says, for each source, whether and how a query or a token searches it.
func (e *Engine) Explain(ctx context.Context, caller Caller, request *api.ExplainRequest) (*Explanation, error) {
	ctx, caller, err := e.beginRequest(ctx, caller, &request.SearchRequest)
	if err != nil {
		return nil, err
	}
	defer caller.memory.release()
	current, err := e.openWalk(caller, &request.SearchRequest)
	if err != nil {
		return nil, err
	}
	if err := e.requireAnyGrant(caller); err != nil { // The query of a token holds the identifiers of its people.
		return nil, err
	}
	if err := current.checkExplanationSize(); err != nil {
		return nil, err
	}
	lease, err := current.admitExplanation(ctx)
	if err != nil {
		return nil, err
	}
	countContext := site.NewDispatcher(ctx, site.Options{CallerID: caller.ID, Linger: site.SharedLinger}).ShareCounts(ctx)
	addHits := func(index int, definition *stream.Definition, entry *api.SourceExplanation) {
		removeUnpushedPredicates(ctx, definition, entry)
		if request.Count {
			current.countHits(countContext, index, definition, entry)
		}
	}
	walkPlan, sources := current.token.Plan, current.explainSources(addHits)
	var textBytes int64
	for _, entry := range sources {
		textBytes += int64(len(entry.PushedFilter) + len(entry.EngineFilter))
	}
	if ctx.Err() != nil || limiter.NewUsage(lease, 0).Reserve(explanationMemoryFactor*textBytes) != nil {
		lease.Release()
		return nil, cmp.Or[error](ctx.Err(), newOverloadedProblem())
	}
	return &Explanation{lease: lease, Explanation: api.Explanation{
		Query: walkPlan.QueryText, Order: current.token.GetUserOrder(), Terms: append([]api.Term{}, walkPlan.Query.ListTerms()...), Sources: sources,
		HasChangedReading: query.HasChangedReading(request.Query),
	}}, nil
}

// checkExplanationSize refuses an explanation that can never fit, before it is built.
func (w *openedWalk) checkExplanationSize() error {
	var byteCount int64
	for index, bound := range w.sources {
		if bound == nil || w.checkSource(index) != nil {
			continue
		}
		definition := w.token.Plan.Define(index, bound.Connector)
		byteCount += explanationMemoryFactor * int64(len(definition.Pushed.String())+len(definition.Residual.String()))
		if memory := w.engine.limiter; byteCount > memory.GetMaxRequestBytes() {
			return api.NewProblem(api.CodeInvalidRequest, "%s: select fewer sources",
				memory.DescribeExcess(fmt.Sprintf("the explanation of the first %d sources", index+1), byteCount))
		}
	}
	return nil
}

// admitExplanation expects each source's filter to repeat the query once for each field that it reads.
func (w *openedWalk) admitExplanation(ctx context.Context) (*limiter.Lease, error) {
	walkPlan, byteCount, leaseClass := w.token.Plan, int64(limiter.PageOverheadBytes), limiter.Cheap
	for index := range walkPlan.Sources {
		byteCount += explanationMemoryFactor * int64(len(walkPlan.QueryText)*len(walkPlan.Sources[index].Schema))
	}
	if byteCount > maxCheapExplanationBytes {
		leaseClass = limiter.Bulk
	}
	lease, err := w.engine.limiter.Admit(ctx, w.caller.ID, leaseClass, byteCount)
	if errors.Is(err, limiter.ErrOverloaded) {
		return nil, newOverloadedProblem()
	}
	return lease, err
}

// explainSources describes the walk's sources and the other configured ones, sorted by name. If addHits is not nil, it is
// called concurrently for each source that is searched.
func (w *openedWalk) explainSources(addHits func(int, *stream.Definition, *api.SourceExplanation)) []api.SourceExplanation {
	walkPlan := w.token.Plan
	entries := append(make([]api.SourceExplanation, len(walkPlan.Sources)), w.explainOtherSources()...)
	deferred := merge.ListDeferred(walkPlan.GetMergePlan(), w.token.State)
	var counts sync.WaitGroup
	for index := range walkPlan.Sources {
		entry := &entries[index]
		*entry = w.explainSource(index, slices.Contains(deferred, index))
		if !entry.Searched || w.sources[index] == nil {
			continue
		}
		definition := walkPlan.Define(index, w.sources[index].Connector)
		entry.PushedFilter, entry.EngineFilter = definition.Pushed.String(), definition.Residual.String()
		if addHits != nil {
			counts.Go(func() { addHits(index, definition, entry) })
		}
	}
	counts.Wait()
	slices.SortFunc(entries, func(left, right api.SourceExplanation) int { return cmp.Compare(left.Source, right.Source) })
	return entries
}

func (w *openedWalk) explainSource(index int, isDeferred bool) api.SourceExplanation {
	planned, state := &w.token.Plan.Sources[index], &w.token.State.Sources[index]
	entry := api.SourceExplanation{Source: planned.Name, PositionClass: w.getClass(index).String()}
	if w.caller.canRead(planned.Name) {
		entry.RowsScanned = state.RowCount
	}
	parsed := w.token.Plan.Query.ForSource(planned.Name)
	switch failure := w.checkSource(index); {
	case state.Status == merge.Dropped:
		entry.Status, entry.Detail = api.StatusDropped, w.describeDropped(index).Detail
	case w.isExcluded(index):
		entry.Status, entry.Detail = api.StatusExcluded, "the source: terms of the query do not select it"
	case planned.IsEmpty && parsed.DescribeMismatch(planned.Schema) != "":
		entry.Status, entry.Detail = api.StatusNoSuchField, parsed.DescribeMismatch(planned.Schema)
	case failure != nil:
		entry.Status = api.StatusReconfigured
		entry.Detail = failure.Detail
	case !state.HasRemainingRows():
		entry.Searched = true
		entry.Status = api.StatusExhausted
	case isDeferred:
		entry.Searched = true
		entry.Status = api.StatusDeferred
		entry.Detail = "its further rows come later, when the token has space for its cursor"
	case state.IsRecovering:
		entry.Searched = true
		entry.Status = api.StatusRecovering
		entry.Detail = "its position is being sought again"
		entry.RowsRecovered, entry.RowsToRecover = state.GetStart().GetSearchProgress(planned.Method)
	default:
		entry.Searched = true
		entry.Status = api.StatusActive
	}
	return entry
}

// isExcluded reports whether the source: terms of the query leave out the source at index, which the walk has not dropped.
func (w *openedWalk) isExcluded(index int) bool {
	planned := &w.token.Plan.Sources[index]
	return planned.IsEmpty && w.token.State.Sources[index].Status != merge.Dropped && w.token.Plan.Query.ForSource(planned.Name).ExcludesSource(planned.Schema)
}

// countSelectedSources returns the number of the walk's sources that its query does not exclude.
func (w *openedWalk) countSelectedSources() (sourceCount int) {
	for index := range w.token.Plan.Sources {
		if !w.isExcluded(index) {
			sourceCount++
		}
	}
	return sourceCount
}

// explainOtherSources lists the configured sources that are not in the walk.
func (w *openedWalk) explainOtherSources() []api.SourceExplanation {
	var entries []api.SourceExplanation
	for _, bound := range w.engine.sources {
		entry := api.SourceExplanation{Source: bound.Name, Status: api.StatusNotSelected}
		switch {
		case slices.Contains(w.sourceNames, bound.Name):
			continue
		case !w.caller.canRead(bound.Name):
			entry.Status, entry.Detail = api.StatusNoAccess, newForbiddenFailure(bound.Name).Detail
		case w.token.Plan.HasAllSources:
			entry.Status = api.StatusAddedSince
			entry.Detail = "it was added or granted after this search began"
		}
		entries = append(entries, entry)
	}
	return entries
}

// removeUnpushedPredicates removes from entry what the connector does not send. If the source does not answer, the planned filter remains.
func removeUnpushedPredicates(ctx context.Context, definition *stream.Definition, entry *api.SourceExplanation) {
	const timeout = 2 * time.Second
	explainer, canExplain := source.As[source.PushdownExplainer](definition.Connector)
	if !canExplain || entry.PushedFilter == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if isPushed, err := explainer.LoadPushdownTest(ctx); err == nil {
		entry.PushedFilter = definition.Pushed.MapPredicates(func(leaf query.Filter) query.Filter {
			if isPushed(leaf.Predicate) {
				return leaf
			}
			return query.NewConstant(true) // No inexact predicate lies under a NOT.
		}).String()
	}
}

// countHits sets the hit count of entry, if the source can count the matches or the walk has. It is never extrapolated from
// rows that did not match.
func (w *openedWalk) countHits(ctx context.Context, index int, definition *stream.Definition, entry *api.SourceExplanation) {
	state := &w.token.State.Sources[index]
	hasRowCount := !w.token.State.HasFrontier && !w.token.Plan.HasWindow()
	if !state.HasRemainingRows() && hasRowCount && !definition.IsFiltered && !w.token.State.IsRepositioned {
		entry.Hits = &api.HitCount{Count: state.RowCount} // The source may have changed since, or have been read twice.
	}
	counter, canCount := site.FindCounter(definition, site.CountMatches)
	hasResidual := entry.EngineFilter != ""
	if !canCount || hasResidual && (definition.CursorType != source.CursorKeyset || definition.Capabilities.OpaqueRowCursors) {
		return
	}
	hits, err := scheduler.Execute(ctx, w.sources[index].Policy, scheduler.Call{Caller: w.caller.ID, Class: scheduler.ClassBackground}, func(ctx context.Context) (api.HitCount, error) {
		if hasResidual {
			return store.CountMatches(ctx, definition.Connector, definition.Pushed, definition.Residual)
		}
		return counter.CountRows(ctx, definition.Pushed)
	})
	if sourceError, ok := errors.AsType[*source.Error](err); ok {
		entry.Failure = new(newSourceFailure(entry.Source, sourceError))
	}
	if err == nil {
		entry.Hits = &hits
	}
}
