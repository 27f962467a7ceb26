// Package engine answers search requests: it opens or creates a token, authorizes the caller, runs the merge over
// prefetched streams, and seals the next token. It keeps nothing between requests.
package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/count"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/prefetch"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query/people"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Source is a configured source.
type Source struct {
	Name, Type string
	Connector  source.Connector
	Policy     *scheduler.Policy
	// MaxEmptyReplies is zero for merge.DefaultMaxEmptyReplies.
	MaxEmptyReplies int
}

// Options holds the parts of an Engine.
type Options struct {
	Sources []*Source
	Keys    *token.KeyRing
	Limiter *limiter.Limiter
	// Catalog is nil without a source catalog.
	Catalog *catalog.Catalog
	// People is nil without a people file.
	People *people.Directory
}

// Caller is the user on whose behalf a request runs.
type Caller struct {
	ID string
	// CanRead is nil for a caller that may read every source.
	CanRead func(sourceName string) bool
	// PlanObserver may be nil.
	PlanObserver prefetch.PlanObserver
	// Rank is the site.Request.Rank of a page.
	Rank uint64
	// endedSources names the sources that an export had read to their end before the caller lost their grants. They count as retired.
	endedSources []string
	// memory is set by beginRequest.
	memory *requestMemory
}

func (c Caller) canRead(sourceName string) bool { return c.CanRead == nil || c.CanRead(sourceName) }

// Engine is immutable and safe for concurrent use. Its methods fail with an *api.Problem or the context's error.
type Engine struct {
	keys      *token.KeyRing
	limiter   *limiter.Limiter
	directory *token.Directory
	people    *people.Directory
	// termKeys seal the checkpoints of term reports, the current key first.
	termKeys [][]byte
	// sources is sorted by name.
	sources         []*boundSource
	sourcesByName   map[string]*boundSource
	hasValueListers bool
	siteCount       int
}

type boundSource struct {
	*Source
	// index is that in Engine.sources.
	index int
	// siteNumber is equal for the sources behind one gateway, and zero for a source that is read directly.
	siteNumber int
	// noticeGroup is equal for the sources whose api.SourceMatching notices follow equally from their fields, and zero without notices.
	noticeGroup int
	// hasOwnNotices is true if a notice has another code than api.SourceMatching.
	hasOwnNotices bool
	capabilities  source.Capabilities
	hasTimeRanges bool
	// valueLister is nil unless the connector is one.
	valueLister source.ValueLister
	// openCustodiansTime is when valueLister last had no list of custodians, in Unix nanoseconds, or zero.
	openCustodiansTime atomic.Int64
	rowSize            prefetch.RowSize
	fallbacks          fallbackHistory
}

// canSeekTime reports whether a walk can start the source at any time.
func (b *boundSource) canSeekTime() bool { return b.hasTimeRanges && b.capabilities.AllowsRanges() }

// lacksNullKeys reports whether the setting null_keys alone would give a walk the source's ranges.
func (b *boundSource) lacksNullKeys() bool {
	return b.hasTimeRanges && !b.capabilities.ReadsSequentially && !b.canSeekTime()
}

// New returns an Engine over options.Sources, whose names are distinct.
func New(options Options) (*Engine, error) {
	engine := &Engine{keys: options.Keys, limiter: options.Limiter, sourcesByName: map[string]*boundSource{}}
	engine.people, engine.termKeys = options.People, options.Keys.DeriveKeys(count.TermKeyPurpose, count.TermKeySize)
	var inputs []plan.Input
	var noticeGroups []*source.Capabilities
	for _, configured := range slices.SortedFunc(slices.Values(options.Sources), func(left, right *Source) int { return cmp.Compare(left.Name, right.Name) }) {
		bound := &boundSource{Source: configured, capabilities: configured.Connector.Capabilities(), hasTimeRanges: plan.CanSeekTime(configured.Connector)}
		bound.valueLister, _ = source.As[source.ValueLister](configured.Connector)
		engine.hasValueListers = engine.hasValueListers || bound.valueLister != nil
		bound.hasOwnNotices = slices.ContainsFunc(bound.capabilities.Notices, func(notice source.Notice) bool { return notice.Code != api.SourceMatching })
		bound.index, bound.noticeGroup = len(engine.sources), findNoticeGroup(&noticeGroups, &bound.capabilities)
		engine.sources = append(engine.sources, bound)
		engine.sourcesByName[bound.Name] = bound
		inputs = append(inputs, plan.Input{Name: bound.Name, Connector: bound.Connector})
	}
	engine.siteCount = numberSites(engine.sources)
	var err error
	engine.directory, err = token.NewCatalogDirectory(inputs, options.Catalog)
	if err != nil {
		return nil, err
	}
	return engine, nil
}

// findSources returns the configured source of each of planned, or nil. Both are sorted, so most need no lookup.
func (e *Engine) findSources(planned []plan.Source) []*boundSource {
	found, nextIndex := make([]*boundSource, len(planned)), 0
	for index := range planned {
		if name := planned[index].Name; nextIndex < len(e.sources) && e.sources[nextIndex].Name == name {
			found[index] = e.sources[nextIndex]
		} else {
			found[index] = e.sourcesByName[name]
		}
		if found[index] != nil {
			nextIndex = found[index].index + 1
		}
	}
	return found
}

// ListStaleSources returns the names of the sources whose settings the catalog lacks. It is empty without a catalog.
func (e *Engine) ListStaleSources() []string { return e.directory.ListStaleNames() }

// Search returns one page. The caller releases it.
func (e *Engine) Search(ctx context.Context, caller Caller, request *api.SearchRequest) (*Page, error) {
	ctx, caller, err := e.beginRequest(ctx, caller, request)
	if err != nil {
		return nil, err
	}
	defer caller.memory.release()
	current, err := e.openWalk(caller, request)
	if err != nil {
		return nil, err
	}
	current.planning = caller.memory.planning
	isBackward := current.token.State.IsBackward
	page, err := current.search(ctx, request.AllowIncomplete)
	if isBackward {
		err = replaceAdvice(err, "a previous page needs every source: retry, or leave the source out by drop_sources")
	}
	return page, err
}

func (w *openedWalk) search(ctx context.Context, allowsIncomplete bool) (*Page, error) {
	// The tokens of a backward page lead past its rows, so they could not keep the position of a source that it lacks.
	allowsIncomplete = allowsIncomplete && !w.token.State.IsBackward
	w.prefetchValues()
	if w.token.Bookmark != nil {
		return w.reopenBookmark(ctx, allowsIncomplete)
	}
	return w.mergePage(ctx, allowsIncomplete)
}

func (w *openedWalk) mergePage(ctx context.Context, allowsIncomplete bool) (*Page, error) {
	run, err := w.start(ctx, merge.Options{AllowIncomplete: allowsIncomplete, AllowsWithholding: w.earlierFailures == nil})
	if err != nil {
		return nil, err
	}
	page, err := run.readOnlyPage()
	run.prefetcher.Stop()
	if errors.Is(err, errWithheldRows) {
		w.earlierFailures = run.collectFailures()
		run.prefetcher.Close()
		return w.mergePage(ctx, allowsIncomplete)
	}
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

// ListSources describes the sources that caller may read.
func (e *Engine) ListSources(caller Caller) api.SourceList {
	list := api.SourceList{Sources: []api.SourceInfo{}}
	for _, bound := range e.sources {
		if !caller.canRead(bound.Name) {
			continue
		}
		info := api.SourceInfo{Name: bound.Name, Type: bound.Type, Sortable: bound.capabilities.Sortable, Seekable: bound.canSeekTime(), Fields: map[string]api.FieldInfo{}}
		for _, field := range bound.capabilities.Schema {
			info.Fields[field.Name] = api.FieldInfo{Type: field.Type.String(), Pushdown: field.Pushdown.String()}
		}
		bound.describe(&info)
		list.Sources = append(list.Sources, info)
	}
	return list
}
