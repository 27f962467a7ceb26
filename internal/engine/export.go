package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/heartbeat"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// exportPageSize is the most rows between two checkpoints of an export.
	exportPageSize = 2000
	// exportCheckpointInterval ends a page of an export before the next reply that it needs. The clock thus moves the
	// checkpoints, but not the rows or their order.
	exportCheckpointInterval = 5 * time.Second
	// exportReadAhead is the number of rows that an export requests beyond its current page. At a round trip of
	// 300 ms it allows 200,000 rows a second.
	exportReadAhead = 60_000
	// exportSpaceTimeout bounds the wait for the memory of other exports. Another node may have space.
	exportSpaceTimeout = time.Minute
)

var errExportSpace = errors.New("other exports hold the memory that this one needs")

// exportJob is one call of Engine.Export.
type exportJob struct {
	request *api.SearchRequest
	emit    func(*Page) error
	cancel  context.CancelFunc
	// pageStartTime belongs to the page that is being read.
	pageStartTime time.Time
	// spaceDeadline is zero unless the export has waited for memory since its last page.
	spaceDeadline time.Time
}

func (j *exportJob) isCheckpointDue() bool {
	return time.Since(j.pageStartTime) >= exportCheckpointInterval
}

// Export calls emit for each page up to the end of the walk, and then returns nil. A page is valid during its call.
// While a page is delayed, Export emits heartbeats, from another goroutine but never during another call.
// If sources failed, Export delivers the rows of the others and then fails with their names.
func (e *Engine) Export(ctx context.Context, caller Caller, request *api.SearchRequest, emit func(*Page) error) error {
	ctx, caller, err := e.beginRequest(ctx, caller, request)
	if err != nil {
		return err
	}
	defer caller.memory.release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	caller, request = e.keepEndedSources(caller, *request)
	job := &exportJob{request: request, emit: emit, cancel: cancel}
	current, err := job.openWalk(e, caller)
	caller.memory.planning.End() // A client that reads slowly must not hold it.
	for err == nil && current.token.State.IsBackward {
		current, err = job.emitPreviousPage(ctx, current)
	}
	if err != nil {
		return err
	}
	for {
		current.scopeLogs = make([]source.ScopeLog, len(current.sources))
		run, err := current.start(ctx, merge.Options{AllowIncomplete: request.AllowIncomplete, ReadAhead: exportReadAhead, IsCheckpointDue: job.isCheckpointDue})
		if err != nil {
			return err
		}
		err = job.emitPages(ctx, run)
		neededBytes := run.prefetcher.GetRefusedSize()
		if !errors.Is(err, errExportSpace) {
			return err
		}
		if _, err := job.waitForPage(run.pageToken, func() (*Page, error) { return nil, job.waitForSpace(ctx, e.limiter, neededBytes) }); err != nil {
			return err
		}
		current, err = e.openWalk(caller, &api.SearchRequest{PageToken: run.pageToken})
		if err != nil {
			return err
		}
	}
}

// keepEndedSources moves each source without a grant and without remaining rows from request.DropSources to caller.endedSources.
// A token does not keep that a dropped source had ended.
func (e *Engine) keepEndedSources(caller Caller, request api.SearchRequest) (Caller, *api.SearchRequest) {
	stored := &openedWalk{engine: e, text: removeWhitespace(request.PageToken)}
	if len(request.DropSources) == 0 || stored.open() != nil || stored.token.IsCheckpoint() || stored.token.State.IsBackward {
		return caller, &request // openWalk reports an invalid token.
	}
	for index, name := range stored.sourceNames {
		state := &stored.token.State.Sources[index]
		hasEnded := state.Status != merge.Dropped && !state.HasRemainingRows() && !slices.Contains(request.RestartSources, name)
		if hasEnded && slices.Contains(request.DropSources, name) && !caller.canRead(name) {
			caller.endedSources = append(caller.endedSources, name)
			request.DropSources = slices.DeleteFunc(slices.Clone(request.DropSources), func(dropped string) bool { return dropped == name })
		}
	}
	return caller, &request
}

// emitPages emits the pages of run, and releases its memory. After errExportSpace, run.pageToken resumes the export.
func (j *exportJob) emitPages(ctx context.Context, run *walkRun) error {
	defer run.prefetcher.Close()
	scopes := scopeTracker{isStated: map[sourceScope]bool{}}
	emit := func(page *Page) error { return scopes.emitAfterReplyScopes(run, page, j.emit) }
	for {
		page, err := j.waitForPage(run.pageToken, func() (*Page, error) { return readExportPage(run) })
		if err != nil {
			return err
		}
		if page.StopReason != api.StopEnd || len(page.UnavailableSources) > 0 {
			scopes.addScopes(ctx, run, page)
		}
		if page.StopReason == api.StopEnd || page.StopReason == api.StopUnavailable {
			return j.emitLastPage(ctx, run, page, emit)
		}
		if err := emit(page); err != nil {
			return err
		}
		j.spaceDeadline = time.Time{}
		run.prefetcher.ReleaseRows(&run.lastMerged)
	}
}

func readExportPage(run *walkRun) (*Page, error) {
	page, err := run.readPage(exportPageSize)
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Code == api.CodeOverloaded && run.prefetcher.GetRefusedSize() > 0 {
		return nil, errExportSpace
	}
	if err != nil {
		return nil, err
	}
	unread := run.describeUnreadRows(&run.lastMerged.UnreadCounts, run.lastMerged.InexactUnreadIndexes)
	if len(unread.CountsByReason)+len(unread.UnknownSources) > 0 {
		page.UnreadRows = &unread
	}
	return page, nil
}

// waitForSpace returns nil once the other exports leave neededBytes. The jitter keeps two that have failed together from restarting together.
func (j *exportJob) waitForSpace(ctx context.Context, memory *limiter.Limiter, neededBytes int64) error {
	if j.spaceDeadline.IsZero() {
		j.spaceDeadline = time.Now().Add(exportSpaceTimeout)
	}
	for time.Now().Before(j.spaceDeadline) {
		if err := sleep.For(ctx, limiter.MaxWait/2+rand.N(limiter.MaxWait)); err != nil || memory.HasExportSpace(neededBytes) {
			return err
		}
	}
	return newOverloadedProblem()
}

// openWalk also accepts drop_sources with a query, since an export that has failed before its first checkpoint has no token.
func (j *exportJob) openWalk(engine *Engine, caller Caller) (*openedWalk, error) {
	if j.request.PageToken != "" || len(j.request.DropSources) == 0 {
		return engine.openWalk(caller, j.request)
	}
	first := *j.request
	first.DropSources, first.AllowIncomplete = nil, true
	current, err := engine.openWalk(caller, &first)
	if err == nil {
		current, err = engine.openWalk(caller, &api.SearchRequest{PageToken: current.text, DropSources: j.request.DropSources})
	}
	if err != nil {
		return nil, err
	}
	if omitted := current.appendDropped(nil); !j.request.AllowIncomplete && slices.ContainsFunc(omitted, j.isUnrequestedOmission) {
		return nil, newProblemWithSources(api.CodeInvalidRequest, omitted, "leave them out of sources, or name them in drop_sources")
	}
	return current, nil
}

func newHeartbeatPage(pageToken string) *Page {
	return &Page{IsHeartbeat: true, Page: api.Page{PageInfo: api.PageInfo{PageToken: pageToken, NextPageToken: pageToken}}}
}

// waitForPage returns the result of read. Meanwhile its heartbeats repeat pageToken, at which that page starts.
func (j *exportJob) waitForPage(pageToken string, read func() (*Page, error)) (page *Page, err error) {
	j.pageStartTime = time.Now()
	sendHeartbeat := func() error { return j.emit(newHeartbeatPage(pageToken)) }
	err = heartbeat.Run(sendHeartbeat, j.cancel, func() (err error) {
		page, err = read()
		return err
	})
	if err != nil && page != nil {
		page.Release()
	}
	return page, err
}

// emitPreviousPage emits the page of a previous_page_token, and returns the walk that follows it.
func (j *exportJob) emitPreviousPage(ctx context.Context, current *openedWalk) (*openedWalk, error) {
	page, err := j.waitForPage(current.text, func() (*Page, error) { return current.search(ctx, j.request.AllowIncomplete) })
	if err != nil {
		return nil, err
	}
	defer page.Release()
	if err := j.emit(page); err != nil {
		return nil, err
	}
	return current.engine.openWalk(current.caller, &api.SearchRequest{PageToken: page.NextPageToken})
}

// emitLastPage fails after the page if the walk lacks a source that the caller did not drop, since a stream has no other
// way to say so. The page then has a checkpoint, without which a client would discard its rows.
func (j *exportJob) emitLastPage(ctx context.Context, run *walkRun, page *Page, emit func(*Page) error) (err error) {
	if !slices.ContainsFunc(page.UnavailableSources, j.isUnrequestedOmission) {
		page.ExportedSources = run.describeExportedSources(ctx)
		return emit(page)
	}
	if page.NextPageToken == "" {
		page.NextPageToken, err = run.seal(run.state)
		if err != nil {
			return err
		}
	}
	if err := emit(page); err != nil {
		return err
	}
	return newSourceProblem(page.UnavailableSources)
}

// isUnrequestedOmission needs the request for a source that cannot serve the order: a token does not say who dropped it.
func (j *exportJob) isUnrequestedOmission(failure api.SourceFailure) bool {
	return failure.Code != api.SourceDropped && !slices.Contains(j.request.DropSources, failure.Source)
}

// describeExportedSources explains the state after the last page, with the configuration that has read that page.
func (r *walkRun) describeExportedSources(ctx context.Context) []api.ExportedSource {
	endToken, endWalk := *r.token, *r.openedWalk
	endToken.State, endWalk.token = r.state, &endToken
	explanations := endWalk.explainSources(nil)
	described, scopeByName := make([]api.ExportedSource, len(explanations)), map[string]*string{}
	for index, explanation := range explanations {
		var info api.SourceInfo
		if bound := r.engine.sourcesByName[explanation.Source]; bound != nil && r.caller.canRead(bound.Name) {
			info.Type = bound.Type
			bound.describe(&info)
			if explanation.Searched {
				scopeByName[bound.Name] = &described[index].Scope
			}
		}
		described[index] = api.ExportedSource{SourceExplanation: explanation, Type: info.Type, Scope: info.Scope, HasContent: info.HasContent}
		if walkIndex := slices.Index(r.sourceNames, explanation.Source); walkIndex >= 0 {
			described[index].ReadsByRanges = r.readsByRanges(walkIndex)
		}
	}
	r.addMailboxes(ctx, described)
	isStale := r.engine.fetchScopes(ctx, scopeByName)
	for index, bound := range r.sources {
		// This run could read the source, so an earlier checkpoint is no better evidence of its scope.
		if bound != nil && r.token.State.Sources[index].HasRemainingRows() {
			delete(isStale, bound.Name)
		}
		replyScopes := r.scopeLogs[index].ListScopes()
		if scope := scopeByName[r.sourceNames[index]]; scope != nil && len(replyScopes) > 0 && !slices.Contains(replyScopes, *scope) {
			*scope = replyScopes[len(replyScopes)-1]
		}
	}
	for index := range described {
		described[index].IsScopeStale = isStale[described[index].Source]
	}
	return described
}

// readsByRanges reports whether a row that the ranges of the source at index omit can be missing from the walk. A REST
// source that pages by time sends ranges in any class, and a connector that reverses ties sorts its rows itself.
func (w *openedWalk) readsByRanges(index int) bool {
	bound := w.sources[index]
	if bound == nil || w.token.Plan.ReadsSequentially || bound.capabilities.ReadsSequentially || bound.capabilities.ReversesTies {
		return false
	}
	return w.token.Plan.Sources[index].Method.Class == iterator.ClassSeekable || bound.capabilities.NullKeys.IsDeclared()
}
