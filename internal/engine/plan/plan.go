// Package plan fixes, on the first page, everything about a walk that later configuration must not change: its
// sources, the filter that each one is sent, how each is read, and the parameters of the turn rule.
package plan

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MaxFileMemoryBytes bounds Source.MaxFileMemoryBytes.
const MaxFileMemoryBytes = 1<<31 - 2

// The widths of Source.FormatHash without the settings of a gateway.
const (
	FormatHashWidth        = 24
	format1FormatHashWidth = 8
)

// Plan is the immutable part of a walk.
type Plan struct {
	QueryText string
	Query     *query.Query
	Order     api.Order
	// HasAllSources is true if the walk took every source that its first caller could read.
	HasAllSources bool
	// IsFormat1 is true if the walk began with token format 1, whose grammar and row order it keeps.
	IsFormat1 bool
	// UsesContract is true if the walk began with token format 6 or later, and so asks its connectors for the sort keys of a contract.
	UsesContract bool
	// RuleRevision is that of the release that served the first page.
	RuleRevision source.RuleRevision
	// ReadsSequentially is true if the walk reads every source as with source.Capabilities.ReadsSequentially.
	ReadsSequentially bool
	// UsesCatalog is true if the token refers to the catalog for the names and the settings of the sources.
	UsesCatalog bool
	// Sources is sorted by name.
	Sources []Source
	// ScopeChecksum, unless it is empty, stands for the ScopeHash of all sources.
	ScopeChecksum ScopeChecksum
	// SlotBudget is the number of token bits that the sources' cursors share, or zero if all of them fit.
	SlotBudget int
	// ReadSourceCount, unless it is zero, is about the greatest number of sources that the request reads. A token does not hold it.
	ReadSourceCount int
	// HasProgress is true if an earlier request has consumed a row. A token does not hold it.
	HasProgress bool

	// hasRestoredScopes is true if ScopeChecksum has given each source its RestoredScopeHash.
	hasRestoredScopes bool
	// splits memoizes splitQuery, so a Plan is not safe for concurrent use.
	splits []split
}

// Source is one source as the walk uses it.
type Source struct {
	merge.Source
	Name   string
	Method iterator.Method
	// Schema holds the fields that the query reads.
	Schema query.Schema
	// MaxCursorBytes is zero unless the token reserves space for a cursor, and MaxIDBytes unless it does for an id.
	MaxCursorBytes, MaxIDBytes int
	FormatHash                 uint32
	// KeyRules are those under which the position was reached. FormatHash covers source.Capabilities.SettingHashes only
	// if they have the current order of ties.
	KeyRules source.KeyRules
	// ScopeHash covers source.SettingHashes.Scope. It is zero if the source can have none, or the walk began with a release that lacks it.
	ScopeHash int
	// RestoredScopeHash replaces it if Plan.ScopeChecksum has shown its value. A token does not hold it.
	RestoredScopeHash int
	// MaxFileMemoryBytes is source.Capabilities.MaxFileMemoryBytes as it was on the first page. It is zero if no file can decide a
	// match, and before token format 4.
	MaxFileMemoryBytes int
	ContentLimits
	// GatewaySettings is that of the Profile, in a time order that uses the catalog.
	GatewaySettings string
	// OmitsStreamFormat is true if a token with a catalog and a frontier needs none for this source.
	OmitsStreamFormat bool
	// IsCurrent is true if the catalog shows that the source is configured as it was planned. It saves the checks of that.
	IsCurrent bool
	// IsScanned is true if Method has ClassSeekable although the source had no null_keys, because its gateway scans it.
	IsScanned bool
	// IsUnread is true if no earlier request has consumed a row of the source, or restarted it. A token does not hold it.
	IsUnread bool
	// MaxHintBytes is that of source.PageRequest. A token does not hold it.
	MaxHintBytes int
	// MaxConcurrency is set by SetLimits.
	MaxConcurrency int
	// Fallbacks lists, best first, the other ways to read the source, should this one not fit the token. Only Build sets it.
	Fallbacks []Source
}

// Input is a configured source.
type Input struct {
	Name      string
	Connector source.Connector
}

// Build plans a walk over inputs, which are sorted by name. It returns a *query.Error for an invalid query.
func Build(queryText string, order api.Order, inputs []Input) (*Plan, error) {
	parsed, err := query.Parse(queryText)
	if err != nil {
		return nil, err
	}
	schemas := make([]query.Schema, len(inputs))
	for index, input := range inputs {
		schemas[index] = input.Connector.Capabilities().Schema
	}
	if err := parsed.Check(schemas); err != nil {
		return nil, err
	}
	return BuildParsed(parsed, order, inputs, false), nil
}

// BuildParsed is Build for a query that has been checked against the fields of inputs. With readsSequentially, the walk uses no ranges.
func BuildParsed(parsed *query.Query, order api.Order, inputs []Input, readsSequentially bool) *Plan {
	built := &Plan{QueryText: parsed.GetText(), Query: parsed, Order: order, UsesContract: true, Sources: make([]Source, len(inputs))}
	built.ReadsSequentially = readsSequentially
	for index, input := range inputs {
		built.Sources[index] = built.buildSource(input)
	}
	return built
}

func (p *Plan) buildSource(input Input) Source {
	capabilities := input.Connector.Capabilities()
	common := Source{Name: input.Name, Schema: p.selectFields(capabilities.Schema), KeyRules: source.KeyRulesFormat3}
	if !p.IsFormat1 {
		common.KeyRules, common.ScopeHash = selectKeyRules(supportsPreciseTimes(&capabilities)), hashScope(&capabilities)
	}
	common.OmitsStreamFormat = !capabilities.KeyNeedsStreamFormat()
	filters := p.splitQuery(&common, input.Connector, capabilities.ConjunctionsOnly)
	common.IsEmpty = filters.pushed.Kind == query.KindFalse || filters.residual.Kind == query.KindFalse
	common.IsFiltered = filters.residual.Kind != query.KindTrue
	if capabilities.AppliesWholeFilter { // The entry gives the likely division. Unless it is sure, a batch tells the merge the rest.
		mayBeFiltered := filters.pushed.Kind != query.KindTrue && !capabilities.PushesByField
		filters.pushed, filters.residual = splitByPushdown(filters.pushed, common.Schema, input.Connector)
		common.IsFiltered = mayBeFiltered || filters.residual.Kind != query.KindTrue
	}
	if common.IsFiltered {
		common.ExtraRowCost = max(capabilities.RowCost-1, 0)
		common.MaxFileMemoryBytes = min(capabilities.MaxFileMemoryBytes, MaxFileMemoryBytes)
		common.ContentLimits = selectContentLimits(capabilities.FileLimit, slices.Concat(filters.pushed.ListFields(), filters.residual.ListFields()))
	}
	common.IsSparse = requiresText(filters.residual) && !requiresText(filters.pushed)
	pushedFields := filters.pushed.ListFields()
	common.IsPrefiltered = common.IsFiltered && !slices.ContainsFunc(filters.residual.ListFields(), func(field string) bool {
		return !slices.Contains(pushedFields, field)
	})

	var candidates []Source
	for _, method := range ListWalkMethods(input.Connector, p.GetSourceOrder(), p.ReadsSequentially) {
		candidate, used := common, getWalkCapabilities(input.Connector, method)
		candidate.setMethod(method, &used)
		candidate.FormatHash = p.hashFormat(&candidate, &used)
		candidates = append(candidates, candidate)
	}
	candidates[0].Fallbacks = candidates[1:]
	return candidates[0]
}

// selectFields returns the fields of schema that the query reads, with the traits that a new walk gives them.
func (p *Plan) selectFields(schema query.Schema) query.Schema {
	selected := p.Query.SelectFields(schema)
	selected.AllowAnyNameOrder()
	if !p.IsFormat1 {
		selected.EnableLenientFilters()
	}
	return selected
}

// setMethod sets method and the sizes that follow from it for a source with capabilities.
func (s *Source) setMethod(method iterator.Method, capabilities *source.Capabilities) {
	s.Method, s.Window = method, selectWindow(capabilities, method)
	s.IsScanned = isSeekable(method) && !capabilities.AllowsRanges()
	if method.Class != iterator.ClassSeekable {
		s.FixedPageSize = capabilities.FixedPageSize
		if !method.IsAddressable() {
			s.MaxCursorBytes = capabilities.GetMaxCursorBytes(method.Order)
		}
	}
	if method.IsOrderedByID() {
		s.MaxIDBytes = getMaxIDBytes(capabilities)
	}
}

func (p *Plan) hashFormat(planned *Source, capabilities *source.Capabilities) uint32 {
	return p.addSettingHashes(xxh3.HashString(capabilities.CursorFormat), planned, capabilities.SettingHashes, capabilities.GatewaySettings)
}

// addSettingHashes returns Source.FormatHash, given hash, that of the cursor format.
func (p *Plan) addSettingHashes(hash uint64, planned *Source, hashes *source.SettingHashes, gatewaySettings string) uint32 {
	width := FormatHashWidth
	if p.IsFormat1 {
		width = format1FormatHashWidth
	}
	if planned.PinsSettings() {
		hash += hashes.HashStream(planned.Method.Order, planned.Method.Ordering)
		for _, field := range planned.Schema {
			hash += hashes.HashField(field.Name, field.Pushdown != query.PushdownNone && planned.Method.CursorType != source.CursorKeyset)
		}
	}
	return uint32(hash)&(1<<width-1) + p.hashGatewaySettings(planned, gatewaySettings)
}

// requiresText reports whether every row that passes filter contains one of its words.
func requiresText(filter query.Filter) bool {
	switch filter.Kind {
	case query.KindPredicate:
		return filter.Predicate.Type == query.Text
	case query.KindAnd:
		return slices.ContainsFunc(filter.Children, requiresText)
	case query.KindOr:
		return !slices.ContainsFunc(filter.Children, func(child query.Filter) bool { return !requiresText(child) })
	default:
		return false
	}
}

// GetSourceOrder returns the order that the walk asks of its sources.
func (p *Plan) GetSourceOrder() source.Order {
	if p.Order == api.OrderInterleave {
		return source.OrderSource
	}
	return source.Order(p.Order)
}

// HasWindow is merge.Plan.HasWindow.
func (p *Plan) HasWindow() bool { return p.UsesCatalog && p.Order == api.OrderInterleave }

// GetMergePlan returns the part of p that the merge needs.
func (p *Plan) GetMergePlan() *merge.Plan {
	mergePlan := &merge.Plan{Order: p.Order, SlotBudget: p.SlotBudget, HasFixedTurns: p.IsFormat1, Sources: make([]*merge.Source, len(p.Sources))}
	mergePlan.HasWindow = p.HasWindow()
	for index := range p.Sources {
		planned := &p.Sources[index]
		planned.CanExpire = !planned.Method.IsAddressable()
		mergePlan.Sources[index] = &planned.Source
	}
	return mergePlan
}

// Define returns the stream of the source at index. It uses the capabilities that the plan pinned, so that the
// pushed filter, and with it the meaning of each cursor, stays the same when the source gains others.
func (p *Plan) Define(index int, connector source.Connector) *stream.Definition {
	planned := &p.Sources[index]
	definition := define(connector, p.GetMethod(index, new(connector.Capabilities())))
	if p.isGuarded(index, &definition.Capabilities) {
		definition.AddGuard()
	}
	filters := p.splitQuery(planned, connector, definition.Capabilities.ConjunctionsOnly)
	definition.SetFilters(filters.pushed, filters.residual, filters.getMatcher)
	definition.Capabilities.ReadsSequentially = definition.Capabilities.ReadsSequentially || p.ReadsSequentially
	definition.Window = planned.Window
	if definition.Capabilities.AppliesWholeFilter {
		definition.PinnedQuery = stream.PinnedQuery{Query: p.Query, SourceName: planned.Name, Schema: planned.Schema, Filter: filters.pushed}
		definition.GatewaySettings = p.selectGatewaySettings(planned, &definition.Capabilities)
		definition.MaxContinuationBytes = iterator.GetMaxBytes(planned.Method, iterator.DetailFull, planned.MaxCursorBytes, planned.MaxIDBytes)
	}
	definition.SourceCount = cmp.Or(p.ReadSourceCount, len(p.Sources))
	definition.HasTightQuota = planned.HasTightQuota
	definition.MaxConcurrency = planned.MaxConcurrency
	definition.Rules = stream.Rules{
		KeepsSourceOrder: p.IsFormat1, UsesContract: p.UsesContract, KeyRules: planned.KeyRules, RuleRevision: p.RuleRevision,
		MaxFileMemoryBytes: planned.MaxFileMemoryBytes, MaxFileBytes: planned.MaxFileBytes, MaxTextBytes: planned.MaxTextBytes,
		MaxHintBytes: planned.MaxHintBytes,
	}
	if definition.KeyRules == source.KeyRulesCurrent && planned.lacksKeywordTrait(definition.Capabilities.Schema) {
		definition.KeyRules = source.KeyRulesIndexedKeywords
	}
	return definition
}

// lacksKeywordTrait reports whether the walk began before a keyword that it reads had the query.TraitLenientFilter that it has in current.
func (s *Source) lacksKeywordTrait(current query.Schema) bool {
	return slices.ContainsFunc(s.Schema, func(pinned query.Field) bool {
		if pinned.Type != query.Keyword {
			return false
		}
		field, _ := current.Find(pinned.Name)
		return field.Traits&^pinned.Traits&query.TraitLenientFilter != 0
	})
}

// PinsSettings reports whether FormatHash covers source.Capabilities.SettingHashes.
func (s *Source) PinsSettings() bool { return s.KeyRules.HasCurrentTieOrder() }

// selectKeyRules returns the rules of a new walk over a source.
func selectKeyRules(hasPreciseTimes bool) source.KeyRules {
	if hasPreciseTimes {
		return source.KeyRulesTruncatedTime
	}
	return source.KeyRulesCurrent
}

// supportsPreciseTimes reports whether a source with capabilities implements source.KeyRulesTruncatedTime.
func supportsPreciseTimes(capabilities *source.Capabilities) bool {
	field, _ := capabilities.Schema.Find(source.TimeField)
	return field.Type == query.Time && field.Traits&query.TraitLenientFilter != 0
}

// GetMethod returns how the source at index, which now has capabilities, is read.
func (p *Plan) GetMethod(index int, capabilities *source.Capabilities) iterator.Method {
	method := p.Sources[index].Method
	if method.Ordering.Field == source.IDField && method.Ordering != capabilities.OrderedBy {
		method.Class = iterator.ClassUnordered
		method.Ordering = source.Ordering{} // The anchor stands in for the id.
	}
	return method
}

// isGuarded reports whether the walk began with the cursors of the run-ahead guard, whatever the loop_guard is now.
func (p *Plan) isGuarded(index int, capabilities *source.Capabilities) bool {
	planned := &p.Sources[index]
	return planned.Method.CursorType == source.CursorOpaque && p.hashFormat(planned, capabilities) != planned.FormatHash &&
		p.hashFormat(planned, new(iterator.GuardCapabilities(*capabilities))) == planned.FormatHash
}

// LacksLaterSettings reports whether the walk has pinned the source at index without a setting that capabilities has, and that its release
// did not pin. The setting may have had its default on the first page.
func (p *Plan) LacksLaterSettings(index int, capabilities *source.Capabilities) bool {
	planned, hashes := &p.Sources[index], capabilities.SettingHashes
	if p.RuleRevision != source.RuleRevisionFormat6 || hashes == nil || len(hashes.LaterByField) == 0 {
		return false
	}
	earlier := *capabilities
	earlier.SettingHashes = hashes.OmitLaterSettings()
	return p.hashFormat(planned, capabilities) != planned.FormatHash && p.hashFormat(planned, &earlier) == planned.FormatHash
}

// CheckSource returns a source_reconfigured error if a source with capabilities can no longer serve the walk as the
// source at index.
func (p *Plan) CheckSource(index int, capabilities *source.Capabilities) *source.Error {
	planned := &p.Sources[index]
	if planned.IsCurrent {
		return nil
	}
	method := &planned.Method
	if failure := cmp.Or(CheckFields(planned.Schema, capabilities), planned.CheckFileLimit(capabilities.FileLimit)); failure != nil {
		return failure
	}
	if planned.KeyRules == source.KeyRulesTruncatedTime && !supportsPreciseTimes(capabilities) {
		return source.Errorf(api.SourceReconfigured, "it no longer reads the field %q by the rules with which the search began", source.TimeField)
	}
	switch {
	case p.hashFormat(planned, capabilities) != planned.FormatHash && !p.isGuarded(index, capabilities) &&
		!p.LacksLaterSettings(index, capabilities) && !p.differsOnlyInGatewaySettings(planned, capabilities):
		return source.Errorf(api.SourceReconfigured, "its type, the settings that define its cursors, or those of a field that the search reads changed")
	case planned.checkScope(capabilities) != nil:
		return planned.checkScope(capabilities)
	case capabilities.AppliesWholeFilter: // The gateway checks the method, whatever its entry says.
	case capabilities.IsRangeCursorType(method.CursorType):
	case capabilities.CursorType != method.CursorType && (method.CursorType != source.CursorOpaque || capabilities.RangeCursors != nil):
		return source.Errorf(api.SourceReconfigured, "its cursor_type changed")
	case method.CursorType == source.CursorPageNumber && planned.FixedPageSize && capabilities.MaxPageSize != planned.Window:
		return source.Errorf(api.SourceReconfigured, "its max_page_size changed from %d, which its page numbers depend on", planned.Window)
	case method.Order != source.OrderSource && !capabilities.Sortable:
		return source.Errorf(api.SourceReconfigured, "it is no longer sortable")
	case method.Order == source.OrderSource && method.Ordering.Field != "" && method.Ordering.Field != source.IDField && method.Ordering != capabilities.OrderedBy:
		return source.Errorf(api.SourceReconfigured, "its ordered_by is no longer %s", method.Ordering)
	}
	return nil
}

// CheckFields returns a source_reconfigured error unless a source with capabilities still provides the fields of pinnedSchema.
func CheckFields(pinnedSchema query.Schema, capabilities *source.Capabilities) *source.Error {
	for _, pinned := range pinnedSchema {
		current, exists := capabilities.Schema.Find(pinned.Name)
		if !exists {
			return source.Errorf(api.SourceReconfigured, "it no longer has the field %q, which the query reads", pinned.Name)
		}
		// The engine matches by the pinned type, and a connector converts only the values of a time.
		if pinned.Pushdown == query.PushdownNone && (pinned.Type == query.Time) == (current.Type == query.Time) {
			continue
		}
		if current.Type != pinned.Type || current.Pushdown < pinned.Pushdown && !capabilities.AppliesWholeFilter {
			return source.Errorf(api.SourceReconfigured, "its field %q is no longer of type %s with pushdown %s", pinned.Name, pinned.Type, pinned.Pushdown)
		}
	}
	return nil
}

// ListSourceNames returns the names of the sources, in order.
func (p *Plan) ListSourceNames() []string {
	names := make([]string, len(p.Sources))
	for index := range p.Sources {
		names[index] = p.Sources[index].Name
	}
	return names
}
