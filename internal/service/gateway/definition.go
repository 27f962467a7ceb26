package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// splitFilter is the filter of a stream, as the node would divide it between the source and itself.
type splitFilter struct {
	whole, pushed, residual query.Filter
	getMatcher              func() *match.Matcher
}

// filterCache lets the streams of one request share the work on their filters. It is safe for concurrent use.
type filterCache struct {
	mutex   sync.Mutex
	entries []filterCacheEntry
}

type filterCacheEntry struct {
	filter           *site.Filter
	schema           query.Schema
	conjunctionsOnly bool
	split            func() (splitFilter, error)
}

// load returns asked as it is divided for connector.
func (c *filterCache) load(asked *site.Filter, connector source.Connector, usesContract bool) (splitFilter, error) {
	split := func() (splitFilter, error) { return divideFilter(asked, connector, usesContract) }
	if _, hasClassifier := source.As[source.PredicateClassifier](connector); hasClassifier {
		return split()
	}
	capabilities := connector.Capabilities()
	c.mutex.Lock()
	index := slices.IndexFunc(c.entries, func(entry filterCacheEntry) bool {
		return entry.filter == asked && entry.conjunctionsOnly == capabilities.ConjunctionsOnly &&
			slices.Equal(entry.schema, capabilities.Schema)
	})
	if index < 0 {
		index = len(c.entries)
		c.entries = append(c.entries, filterCacheEntry{asked, capabilities.Schema, capabilities.ConjunctionsOnly, sync.OnceValues(split)})
	}
	split = c.entries[index].split
	c.mutex.Unlock()
	return split()
}

func divideFilter(asked *site.Filter, connector source.Connector, usesContract bool) (split splitFilter, err error) {
	schema := slices.Clone(connector.Capabilities().Schema)
	if !asked.ReadsMarkup {
		schema = schema.RemoveMarkupTraits()
	}
	if split.whole, err = decodeFilter([]byte(asked.JSON), schema); err != nil {
		return split, err
	}
	if asked.HasGrammar1 {
		split.whole = applyGrammar1(split.whole)
	}
	for index, field := range schema { // A gateway of an earlier release pushed what it could, and its cursors depend on that.
		if pinned, isPinned := asked.PinnedSchema.Find(field.Name); isPinned && usesContract {
			schema[index].Pushdown = min(field.Pushdown, pinned.Pushdown)
		}
	}
	split.pushed, split.residual = plan.SplitFilter(split.whole, schema, connector)
	split.getMatcher = plan.CompileOnce(split.residual)
	return split, nil
}

func decodeFilter(text []byte, schema query.Schema) (query.Filter, error) {
	filter, err := query.DecodeGatewayFilter(text, schema)
	if err != nil {
		return filter, source.Errorf(api.SourceReconfigured, "%v; the engine's entry must have the fields that --print-sources prints", err)
	}
	return filter, nil
}

// applyGrammar1 returns filter as query.Grammar1 binds it. Its JSON does not say whether a predicate is lenient.
func applyGrammar1(filter query.Filter) query.Filter {
	return filter.MapPredicates(func(leaf query.Filter) query.Filter {
		strict := *leaf.Predicate
		strict.IsLenient, strict.IsLenientAtSource = false, false
		return query.NewFilter(strict)
	})
}

// isEmpty reports whether the filter rejects every row, so that the source need not be asked.
func isEmpty(definition *stream.Definition) bool {
	return definition.Pushed.Kind == query.KindFalse || definition.Residual.Kind == query.KindFalse
}

// applyOverlays returns connector with the fields that the entries in front of the gateway add.
func applyOverlays(connector source.Connector, name string, overlays []site.Overlay) (_ source.Connector, err error) {
	buildMap := func(elements []site.NamedValue) map[string]string {
		valueByName := map[string]string{}
		for _, element := range elements {
			valueByName[element.Name] = element.Value
		}
		return valueByName
	}
	for _, added := range overlays {
		settings := &config.Source{
			Name: name, Constants: buildMap(added.Constants), Aliases: buildMap(added.Aliases), Participants: added.Participants,
		}
		if connector, err = overlay.Wrap(settings, connector); err != nil {
			return nil, source.Errorf(api.SourceReconfigured, "the constants, aliases or participants of the engine's entry "+
				"do not fit the fields of the source; replace the entry with the one that --print-sources prints")
		}
	}
	return connector, nil
}

// define sets the definition and the start of s. The source gets the requests that the node would send it.
func (s *siteStream) define(ctx context.Context, asked *site.Filter, filters *filterCache) error {
	target := s.upstream
	limits := plan.ContentLimits{MaxFileBytes: s.asked.MaxFileBytes, MaxTextBytes: s.asked.MaxTextBytes}
	if failure := cmp.Or(limits.CheckFileLimit(target.capabilities.FileLimit), s.checkCapabilities()); failure != nil {
		return failure
	}
	connector, err := applyOverlays(target.connector, target.name, s.asked.Overlays)
	if err != nil {
		return err
	}
	split, err := filters.load(asked, connector, s.asked.UsesContract)
	if err != nil {
		return err
	}
	var planned plan.Source
	declared := target.policy.GetDeclaredLimits()
	planned.SetLimits(declared.RequestsPerSecond, declared.MaxConcurrency)
	s.maxReplyCount = min(planned.MaxReplies, merge.MaxReplies)
	defineStream := func(method iterator.Method, isGuarded bool) *stream.Definition {
		definition := plan.DefineUnfilteredStream(connector, method, isGuarded)
		definition.SetFilters(split.pushed, split.residual, split.getMatcher)
		definition.Rules, definition.OmitsContent, definition.PinnedSchema = s.asked.Rules, s.asked.OmitsContent, asked.PinnedSchema
		definition.Capabilities.ReadsSequentially = definition.Capabilities.ReadsSequentially || s.asked.ReadsSequentially
		definition.HasTightQuota, definition.MaxConcurrency = planned.HasTightQuota, planned.MaxConcurrency
		if s.hasEarlierKeys(method) {
			definition.KeyRules = source.KeyRulesFormat3
		}
		if definition.Capabilities.ReportsStreamFormat {
			definition.FormatPin = &stream.FormatPin{}
		}
		return definition
	}
	method, err := s.openContinuation(ctx, connector, defineStream)
	if err != nil {
		return err
	}
	s.definition = defineStream(method, s.wrapping.IsGuarded)
	s.adoptWindow()
	return s.checkEntrySettings()
}

func (s *siteStream) checkCapabilities() *source.Error {
	capabilities := &s.upstream.capabilities
	switch {
	case s.asked.Method.Order != source.OrderSource && !capabilities.Sortable:
		return source.Errorf(api.SourceReconfigured, "the source is not sortable in the gateway's configuration")
	case len(s.asked.Locators) > 0 && !capabilities.HasLocators:
		return source.Errorf(api.SourceReconfigured, "the source has no locators in the gateway's configuration")
	}
	return nil
}

// adoptWindow aligns the requests with the turns of the node. The cursors of fixed pages depend on their size, and a key does not.
func (s *siteStream) adoptWindow() {
	definition := s.definition
	if s.asked.Window == definition.Window || s.asked.Window == 0 || s.isWrapped {
		return
	}
	if definition.Capabilities.FixedPageSize && definition.Class == iterator.ClassSeekable {
		s.start.Continuation.Hint = ""
	}
	if !definition.Capabilities.FixedPageSize {
		definition.Window = min(definition.Window, s.asked.Window)
	}
}
