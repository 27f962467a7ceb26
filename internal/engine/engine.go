// Package engine answers search requests: it opens or creates a token, authorizes the caller, runs the merge over
// prefetched streams, and seals the next token. It keeps nothing between requests.
package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/prefetch"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/policy"
)

const (
	// exportPageSize is the number of rows between two checkpoints of an export.
	exportPageSize = 2000
	// exportReadAhead is the number of rows that an export requests beyond its current page. At a round trip of
	// 300 ms it allows 200,000 rows a second.
	exportReadAhead = 60_000
)

// Source is a configured source.
type Source struct {
	Name, Type string
	Connector  source.Connector
	Policy     *policy.Policy
}

// Options holds the parts of an Engine.
type Options struct {
	Sources []*Source
	Keys    *token.KeyRing
	Limiter *limiter.Limiter
}

// Caller is the user on whose behalf a request runs.
type Caller struct {
	ID string
	// CanRead is nil for a caller that may read every source.
	CanRead func(sourceName string) bool
}

func (c Caller) canRead(sourceName string) bool { return c.CanRead == nil || c.CanRead(sourceName) }

// Engine is immutable and safe for concurrent use. Its methods fail with an *api.Problem or the context's error.
type Engine struct {
	keys      *token.KeyRing
	limiter   *limiter.Limiter
	directory *token.Directory
	// sources is sorted by name.
	sources       []*boundSource
	sourcesByName map[string]*boundSource
}

type boundSource struct {
	*Source
	capabilities source.Capabilities
	canSeekTime  bool
	rowSize      prefetch.RowSize
}

// New returns an Engine over options.Sources, whose names are distinct.
func New(options Options) (*Engine, error) {
	engine := &Engine{keys: options.Keys, limiter: options.Limiter, sourcesByName: map[string]*boundSource{}}
	var names []string
	for _, configured := range slices.SortedFunc(slices.Values(options.Sources), func(left, right *Source) int { return cmp.Compare(left.Name, right.Name) }) {
		bound := &boundSource{Source: configured, capabilities: configured.Connector.Capabilities(), canSeekTime: plan.CanSeekTime(configured.Connector)}
		engine.sources = append(engine.sources, bound)
		engine.sourcesByName[bound.Name] = bound
		names = append(names, bound.Name)
	}
	var err error
	engine.directory, err = token.NewDirectory(names)
	if err != nil {
		return nil, err
	}
	return engine, nil
}

// Search returns one page. The caller releases it.
func (e *Engine) Search(ctx context.Context, caller Caller, request *api.SearchRequest) (*Page, error) {
	current, err := e.openWalk(caller, request)
	if err != nil {
		return nil, err
	}
	return current.search(ctx, request.AllowIncomplete)
}

func (w *openedWalk) search(ctx context.Context, allowsIncomplete bool) (*Page, error) {
	// The tokens of a backward page lead past its rows, so they could not keep the position of a source that it lacks.
	allowsIncomplete = allowsIncomplete && !w.token.State.IsBackward
	if w.token.Bookmark != nil {
		return w.reopenBookmark(ctx, allowsIncomplete)
	}
	return w.mergePage(ctx, allowsIncomplete)
}

func (w *openedWalk) mergePage(ctx context.Context, allowsIncomplete bool) (*Page, error) {
	run, err := w.start(ctx, merge.Options{AllowIncomplete: allowsIncomplete})
	if err != nil {
		return nil, err
	}
	page, err := run.readOnlyPage()
	run.prefetcher.Stop()
	if err != nil {
		run.prefetcher.Close()
		return nil, err
	}
	if w.token.Bookmark != nil {
		page.RowListResult = RowListMismatched
	}
	page.releases = append(page.releases, run.prefetcher.Close)
	return page, nil
}

// Export calls emit for each page up to the end of the walk, and then returns nil. A page is valid during its call.
// If sources failed, Export delivers the rows of the others and then fails with their names.
func (e *Engine) Export(ctx context.Context, caller Caller, request *api.SearchRequest, emit func(*Page) error) error {
	current, err := e.openWalk(caller, request)
	for err == nil && current.token.State.IsBackward {
		current, err = current.exportPreviousPage(ctx, request.AllowIncomplete, emit)
	}
	if err != nil {
		return err
	}
	run, err := current.start(ctx, merge.Options{AllowIncomplete: request.AllowIncomplete, ReadAhead: exportReadAhead})
	if err != nil {
		return err
	}
	defer run.prefetcher.Close()
	for {
		page, err := run.readPage(exportPageSize)
		if err != nil {
			return err
		}
		if err := emit(page); err != nil {
			return err
		}
		run.prefetcher.ReleaseRows(&run.lastMerged)
		if page.StopReason != api.StopEnd && page.StopReason != api.StopUnavailable {
			continue
		}
		// A stream has no other way to say that it lacks a source that its caller did not drop.
		if slices.ContainsFunc(page.UnavailableSources, isUnrequestedOmission) {
			return newSourceProblem(page.UnavailableSources)
		}
		return nil
	}
}

// exportPreviousPage emits the page of a previous_page_token, and returns the walk that follows it.
func (w *openedWalk) exportPreviousPage(ctx context.Context, allowsIncomplete bool, emit func(*Page) error) (*openedWalk, error) {
	page, err := w.search(ctx, allowsIncomplete)
	if err != nil {
		return nil, err
	}
	defer page.Release()
	if err := emit(page); err != nil {
		return nil, err
	}
	return w.engine.openWalk(w.caller, &api.SearchRequest{PageToken: page.NextPageToken})
}

func isUnrequestedOmission(failure api.SourceFailure) bool { return failure.Code != api.SourceDropped }

// ListSources describes the sources that caller may read.
func (e *Engine) ListSources(caller Caller) api.SourceList {
	list := api.SourceList{Sources: []api.SourceInfo{}}
	for _, bound := range e.sources {
		if !caller.canRead(bound.Name) {
			continue
		}
		info := api.SourceInfo{Name: bound.Name, Type: bound.Type, Sortable: bound.capabilities.Sortable, Seekable: bound.canSeekTime, Fields: map[string]api.FieldInfo{}}
		for _, field := range bound.capabilities.Schema {
			info.Fields[field.Name] = api.FieldInfo{Type: field.Type.String(), Pushdown: field.Pushdown.String()}
		}
		bound.describe(&info)
		list.Sources = append(list.Sources, info)
	}
	return list
}
