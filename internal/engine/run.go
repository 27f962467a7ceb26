package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/bookmark"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/prefetch"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// walkRun reads consecutive pages of a walk.
type walkRun struct {
	*openedWalk
	prefetcher *prefetch.Prefetcher
	merge      *merge.Walk
	// turn is nil in the interleave.
	turn *turnReader
	// recorder is nil in an export.
	recorder *bookmark.Recorder
	formats  *formatRecorder
	// lastMerged is the page that was read last.
	lastMerged merge.Page
	// state, pageToken and rowOffset belong to the next page.
	state     *merge.State
	pageToken string
	rowOffset int64
}

// start returns a run, whose prefetcher the caller closes. A source that was retired or reconfigured refuses the
// page even if it is not that source's turn, since waiting cannot repair it.
func (w *openedWalk) start(ctx context.Context, options merge.Options) (*walkRun, error) {
	var failures []api.SourceFailure
	for index := range w.sources {
		if err := w.checkSource(index); err != nil && !options.AllowIncomplete {
			failures = append(failures, newSourceFailure(w.token.Plan.Sources[index].Name, err))
		}
	}
	if len(failures) > 0 {
		return nil, newSourceProblem(failures)
	}
	prefetcher, reader := w.openStreams(ctx, options)
	run := &walkRun{openedWalk: w, prefetcher: prefetcher, pageToken: w.text, rowOffset: w.token.State.GetUserOffset()}
	run.startMerge(reader, options)
	return run, nil
}

// openStreams returns the reader of the walk's sources from the token's positions, and the prefetcher behind it.
func (w *openedWalk) openStreams(ctx context.Context, options merge.Options) (*prefetch.Prefetcher, iterator.BatchReader) {
	if options.ReadAhead == 0 {
		w.token.Plan.ReadSourceCount = w.token.State.EstimateReadSources(w.token.Plan.Order, w.token.PageSize)
	}
	prefetcher := prefetch.New(ctx, prefetch.Options{
		Limiter: w.engine.limiter, CallerID: w.caller.ID, SourceCount: len(w.sources), OpenSource: w.openSource, SourceNames: w.sourceNames,
		AllowIncomplete: options.AllowIncomplete, IsExport: options.ReadAhead > 0, PlanObserver: w.caller.PlanObserver, Rank: w.caller.Rank,
	})
	return prefetcher, &profiledReader{BatchReader: prefetcher, recorder: profile.GetPage(ctx), sources: w.token.Plan.Sources}
}

func (r *walkRun) startMerge(reader iterator.BatchReader, options merge.Options) {
	r.formats = &formatRecorder{BatchReader: reader, pins: r.formatPins, isRead: make([]bool, len(r.sources))}
	reader = r.formats
	if options.ReadAhead == 0 {
		r.recorder = bookmark.NewRecorder(reader, len(r.sources))
		reader, options.RestoreState = r.recorder, r.token.RestoreState
	}
	if order := r.token.Plan.Order; order != api.OrderInterleave {
		r.turn = &turnReader{BatchReader: reader, walk: r.openedWalk, watermarkIndex: r.token.State.GetWatermarkIndex(order)}
		reader = r.turn
	}
	options.CanStore = r.token.CanStore
	options.GetMaxEmptyReplies = r.getMaxEmptyReplies
	options.GetSiteShare = r.buildSiteShares()
	r.merge = merge.NewWalk(r.token.Plan.GetMergePlan(), r.token.State, reader, options)
}

func (w *openedWalk) getMaxEmptyReplies(index int) int {
	if w.sources[index] == nil {
		return 0
	}
	return w.sources[index].MaxEmptyReplies
}

// checkSource returns an error if the source at index has remaining rows and the configuration has voided its position.
func (w *openedWalk) checkSource(index int) *source.Error {
	switch {
	case !w.token.State.Sources[index].HasRemainingRows():
		return nil
	case w.sources[index] == nil:
		return source.Errorf(api.SourceReconfigured, retiredDetail)
	case w.hasLostNullKeys(index):
		return source.Errorf(api.SourceReconfigured, "its entry no longer has null_keys, which its position depends on")
	}
	return w.token.Plan.CheckSource(index, &w.sources[index].capabilities)
}

// hasLostNullKeys reports whether the source at index, which is configured, was planned with the ranges that a frontier
// relies on, and now lacks their declaration.
func (w *openedWalk) hasLostNullKeys(index int) bool {
	planned := &w.token.Plan.Sources[index]
	return w.token.State.HasFrontier && w.token.Plan.UsesContract && w.sources[index].lacksNullKeys() &&
		planned.Method.Class == iterator.ClassSeekable && !planned.IsScanned
}

// openSource describes the stream of the source at index from the token's position.
func (w *openedWalk) openSource(index int) (prefetch.Source, *source.Error) {
	if err := w.checkSource(index); err != nil {
		return prefetch.Source{}, err
	}
	if w.knownFailure != nil && w.knownFailure.SourceIndex == index {
		return prefetch.Source{}, w.knownFailure.Err
	}
	if failure := w.earlierFailures[index]; failure != nil {
		return prefetch.Source{}, failure
	}
	bound, state := w.sources[index], &w.token.State.Sources[index]
	definition := w.token.Plan.Define(index, bound.Connector)
	if definition.Capabilities.ReportsStreamFormat {
		definition.FormatPin = &w.formatPins[index]
	}
	definition.FallbackPolicy = fallbackPolicy{walk: w, source: bound}
	if w.scopeLogs != nil {
		definition.ScopeLog = &w.scopeLogs[index]
	}
	order := w.token.Plan.Order
	start := w.token.State.GetStart(index, definition.Class == iterator.ClassSeekable && definition.AllowsRanges())
	start.NeedsReversal = order != api.OrderInterleave && index == w.token.State.GetWatermarkIndex(order) &&
		state.Bound.Compare(w.token.State.Watermark.Key) <= 0 && w.scopeLogs == nil
	start.LooksPastUntimedRows = order != api.OrderInterleave && w.token.Plan.RuleRevision != source.RuleRevisionFormat6
	return prefetch.Source{
		Definition: definition, Start: start,
		Policy: bound.Policy, HasTimedOut: state.HasTimedOut,
		Footprint: prefetch.Footprint{RowSize: &bound.rowSize, RowsPerMatch: state.EstimateRowsPerMatch(&w.token.Plan.Sources[index].Source)},
	}, nil
}

// readOnlyPage returns the page of a run that reads no other.
func (r *walkRun) readOnlyPage() (*Page, error) {
	read := r.readForwardPage
	if r.token.State.IsBackward {
		read = r.readBackwardPage
	}
	page, err := read()
	if err != nil {
		return nil, err
	}
	return page, r.addRowList(page)
}

func (r *walkRun) readForwardPage() (*Page, error) {
	page, err := r.readPage(r.token.PageSize)
	if err != nil {
		return nil, err
	}
	return page, r.addPreviousToken(page)
}

func (r *walkRun) readPage(pageSize int) (*Page, error) {
	merged, err := r.merge.NextPage(pageSize)
	if err != nil {
		return nil, r.describeError(err)
	}
	if merged.HasWithheldRows {
		return nil, errWithheldRows
	}
	r.formats.storeFormats(merged.Next)
	if r.turn != nil {
		// A recovering page delivers no row, so a failure leaves the order of the walk intact.
		merged.Next.IsIncomplete = merged.Next.IsIncomplete || len(merged.Failures) > 0 && merged.StopReason != api.StopRecovering
		merged.Next.HasUnorderedTies = merged.Next.HasUnorderedTies || r.turn.hasUnorderedTies
	}
	page := r.buildPage(&merged, r.pageToken, r.rowOffset)
	page.SourceRequestCount = r.prefetcher.GetRequestCount()
	if merged.StopReason != api.StopEnd {
		page.NextPageToken, err = r.seal(merged.Next)
		if errors.Is(err, token.ErrTooLarge) {
			return nil, replaceAdvice(newSourceProblem(r.listUnavailable(merged.Failures)[:len(merged.Failures)]),
				"a page token cannot hold the positions of so many failed sources: retry, or leave them out by drop_sources")
		}
		if err != nil {
			return nil, err
		}
	}
	r.lastMerged = merged
	r.state = merged.Next
	r.pageToken = page.NextPageToken
	r.rowOffset = merged.Next.GetUserOffset()
	return page, nil
}

// buildPage returns the page of merged without its next token.
func (w *openedWalk) buildPage(merged *merge.Page, pageToken string, rowOffset int64) *Page {
	walkPlan := w.token.Plan
	page := &Page{Query: walkPlan.QueryText, Order: w.token.GetUserOrder(), SourceNames: w.sourceNames}
	page.setRows(merged.Rows)
	page.PageInfo = api.PageInfo{
		PageToken: pageToken, RowOffset: rowOffset, StartTime: w.formatStartTime(), StopReason: merged.StopReason, RowsScanned: merged.Next.CountRowsScanned(),
		UnavailableSources: w.listUnavailable(merged.Failures), DeferredSources: []string{},
		SkippedSources: listSkipped(walkPlan), UnverifiedSources: w.listUnverified(merged.UnverifiedIndexes...), SourceCount: w.countSelectedSources(),
	}
	page.Notices = w.listNotices()
	page.Complete = len(page.UnavailableSources) == 0
	page.hasFailedSource = len(merged.Failures) > 0
	if walkPlan.SlotBudget == 0 {
		return page
	}
	deferred := merge.ListDeferred(walkPlan.GetMergePlan(), merged.Next)
	page.DeferredSources = slices.Grow(page.DeferredSources, len(deferred))
	for _, index := range deferred {
		page.DeferredSources = append(page.DeferredSources, page.SourceNames[index])
	}
	return page
}

// listUnavailable returns the sources that failed, and those that the walk has dropped.
func (w *openedWalk) listUnavailable(failures []merge.SourceError) []api.SourceFailure {
	walkPlan := w.token.Plan
	var unavailable []api.SourceFailure
	for _, failure := range failures {
		unavailable = append(unavailable, newSourceFailure(walkPlan.Sources[failure.SourceIndex].Name, failure.Err))
	}
	return w.appendDropped(unavailable)
}

// appendDropped returns failures and the sources that the walk has dropped. The result is not nil.
func (w *openedWalk) appendDropped(failures []api.SourceFailure) []api.SourceFailure {
	unavailable := append([]api.SourceFailure{}, failures...)
	for index := range w.token.State.Sources {
		if w.token.State.Sources[index].Status == merge.Dropped {
			unavailable = append(unavailable, w.describeDropped(index))
		}
	}
	return unavailable
}

// listSkipped returns the sources that the query cannot match.
func listSkipped(walkPlan *plan.Plan) []api.SourceFailure {
	skipped := []api.SourceFailure{}
	for index := range walkPlan.Sources {
		planned := &walkPlan.Sources[index]
		if !planned.IsEmpty {
			continue
		}
		if detail := walkPlan.Query.ForSource(planned.Name).DescribeMismatch(planned.Schema); detail != "" {
			skipped = append(skipped, api.SourceFailure{Source: planned.Name, Code: api.SourceNoSuchField, Detail: detail})
		}
	}
	return skipped
}

// listUnverified returns the names of the sources that the walk reads without a key or a guard, and of those at indexes.
func (w *openedWalk) listUnverified(indexes ...int) []string {
	names := []string{}
	for index := range w.token.Plan.Sources {
		planned := &w.token.Plan.Sources[index]
		isRead := !planned.IsEmpty && w.token.State.Sources[index].Status != merge.Dropped
		lacksDeclaration := w.sources[index] != nil && w.sources[index].capabilities.IsUnverified
		isUnproven := isRead && (lacksDeclaration || w.getClass(index) == iterator.ClassUnordered || slices.Contains(w.unguardedIndexes, index))
		if isUnproven || slices.Contains(indexes, index) {
			names = append(names, planned.Name)
		}
	}
	return names
}

func (w *openedWalk) getClass(index int) iterator.Class {
	if bound := w.sources[index]; bound != nil {
		return w.token.Plan.GetMethod(index, &bound.capabilities).Class
	}
	return w.token.Plan.Sources[index].Method.Class
}

func (w *openedWalk) describeDropped(index int) api.SourceFailure {
	walkPlan, bound := w.token.Plan, w.engine.sourcesByName[w.token.Plan.Sources[index].Name]
	if walkPlan.Order != api.OrderInterleave && bound != nil && !bound.capabilities.Sortable {
		return newUnsortableFailure(bound.Name, w.token.GetUserOrder())
	}
	if w.token.State.HasStartTime() && bound != nil && !bound.canSeekTime() {
		return newUnseekableFailure(bound)
	}
	return api.SourceFailure{Source: walkPlan.Sources[index].Name, Code: api.SourceDropped, Detail: "the walk continues without it"}
}

// describeError converts the merge's error. Beside the source that failed it names the others that have failed by
// now, so that the user does not discover them one page at a time.
func (r *walkRun) describeError(err error) error {
	if errors.Is(err, limiter.ErrOverloaded) {
		return newOverloadedProblem()
	}
	failure, isFailure := errors.AsType[*merge.SourceError](err)
	if !isFailure {
		return err
	}
	planned := r.token.Plan.Sources
	failures := []api.SourceFailure{newSourceFailure(planned[failure.SourceIndex].Name, failure.Err)}
	for index := range planned {
		if other, ok := errors.AsType[*source.Error](r.prefetcher.GetFailure(index)); ok && index != failure.SourceIndex {
			failures = append(failures, newSourceFailure(planned[index].Name, other))
		}
	}
	return newSourceProblem(failures)
}
