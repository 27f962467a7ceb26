package plan

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Profile holds the settings of a source that a plan pins, for any query. With a Choice it gives the Source again,
// whatever the configuration or the release is by then. The catalog stores it, so its JSON is a released format. An
// empty slice or map is nil, as it is after decoding.
type Profile struct {
	// Shape is equal for sources that are likely to divide a query in the same way.
	Shape  uint64         `json:"shape,string"`
	Fields []profileField `json:"fields,omitempty"`
	// Methods starts, for each order, with the method that a walk with a catalog prefers.
	Methods   []profileMethod   `json:"methods,omitempty"`
	FileLimit *source.FileLimit `json:"file_limit,omitempty"`

	CommonHash      uint64            `json:"common_hash,string,omitempty"`
	TimeOrdersHash  uint64            `json:"time_orders_hash,string,omitempty"`
	ValueHashes     map[string]uint64 `json:"value_hashes,omitempty"`
	PushdownHashes  map[string]uint64 `json:"pushdown_hashes,omitempty"`
	ScopeHash       int               `json:"scope_hash,omitempty"`
	ExtraRowCost    int               `json:"extra_row_cost,omitempty"`
	IsSortable      bool              `json:"sortable,omitempty"`
	HasPreciseTimes bool              `json:"precise_times,omitempty"`

	GatewaySettings      string `json:"gateway_settings,omitempty"`
	KeyNeedsStreamFormat bool   `json:"key_needs_stream_format,omitempty"`
}

type profileField struct {
	Name     string `json:"name"`
	Type     uint8  `json:"type"`
	Pushdown uint8  `json:"pushdown,omitempty"`
	Traits   uint8  `json:"traits,omitempty"`
}

// profileMethod is one way to serve WalkOrder.
type profileMethod struct {
	WalkOrder      source.Order `json:"for,omitempty"`
	Order          source.Order `json:"order,omitempty"`
	Class          uint8        `json:"class,omitempty"`
	CursorType     uint8        `json:"cursor_type,omitempty"`
	HasKey         bool         `json:"key,omitempty"`
	Field          string       `json:"field,omitempty"`
	IsDescending   bool         `json:"descending,omitempty"`
	Window         int          `json:"window"`
	FixedPageSize  bool         `json:"fixed_page_size,omitempty"`
	MaxCursorBytes int          `json:"cursor_bytes,omitempty"`
	MaxIDBytes     int          `json:"id_bytes,omitempty"`
	CursorHash     uint32       `json:"cursor_hash"`
	IsScanned      bool         `json:"scanned,omitempty"`
}

func (m *profileMethod) getMethod() iterator.Method {
	return iterator.Method{
		Class: iterator.Class(m.Class), HasKey: m.HasKey, CursorType: source.CursorType(m.CursorType), Order: m.Order,
		Ordering: source.Ordering{Field: m.Field, IsDescending: m.IsDescending},
	}
}

// NewProfile describes connector.
func NewProfile(connector source.Connector) *Profile {
	capabilities := connector.Capabilities()
	profile := &Profile{
		ScopeHash: hashScope(&capabilities), ExtraRowCost: max(capabilities.RowCost-1, 0),
		IsSortable:      capabilities.Sortable,
		HasPreciseTimes: supportsPreciseTimes(&capabilities), FileLimit: normalizeFileLimit(capabilities.FileLimit),
		GatewaySettings: capabilities.GatewaySettings, KeyNeedsStreamFormat: capabilities.KeyNeedsStreamFormat(),
	}
	for _, field := range capabilities.Schema {
		profile.Fields = append(profile.Fields,
			profileField{field.Name, uint8(field.Type), uint8(field.Pushdown), uint8(field.Traits)})
	}
	// These types always encode.
	shape, _ := json.Marshal([]any{profile.Fields, capabilities.AppliesWholeFilter, capabilities.ConjunctionsOnly})
	if capabilities.PushesByField {
		shape = append(shape, " by field"...)
	}
	profile.Shape = xxh3.Hash(shape)
	if hashes := capabilities.SettingHashes; hashes != nil {
		profile.CommonHash, profile.TimeOrdersHash = hashes.Common, hashes.TimeOrders
		profile.ValueHashes, profile.PushdownHashes = cloneNonZero(hashes.ValueByField), cloneNonZero(hashes.PushdownByField)
	}
	for _, order := range []source.Order{source.OrderSource, source.OrderNewest, source.OrderOldest} {
		profile.addMethods(connector, order)
	}
	return profile
}

// BuildProfiles describes inputs by name.
func BuildProfiles(inputs []Input) map[string]*Profile {
	profileByName := make(map[string]*Profile, len(inputs))
	for _, input := range inputs {
		profileByName[input.Name] = NewProfile(input.Connector)
	}
	return profileByName
}

func cloneNonZero(hashes map[string]uint64) map[string]uint64 {
	cloned := maps.Clone(hashes)
	if maps.DeleteFunc(cloned, func(_ string, hash uint64) bool { return hash == 0 }); len(cloned) == 0 {
		return nil
	}
	return cloned
}

func normalizeFileLimit(limit *source.FileLimit) *source.FileLimit {
	if limit == nil {
		return nil
	}
	normalized := *limit
	normalized.FieldNames = append([]string(nil), limit.FieldNames...)
	normalized.TextFieldNames = append([]string(nil), limit.TextFieldNames...)
	return &normalized
}

// addMethods adds those that a new walk in order may select: the best one, which in a time order is one of class
// Seekable, with and without ranges.
func (p *Profile) addMethods(connector source.Connector, order source.Order) {
	methods := ListMethods(connector, order)
	if index := slices.IndexFunc(methods, isSeekable); order != source.OrderSource && index > 0 {
		methods = methods[index:]
	}
	selected := []iterator.Method{methods[0]}
	if sequential := ListWalkMethods(connector, order, true); len(sequential) > 0 && sequential[0] != methods[0] {
		selected = append(selected, sequential[0])
	}
	for _, method := range selected {
		used, planned := getWalkCapabilities(connector, method), Source{}
		planned.setMethod(method, &used)
		p.Methods = append(p.Methods, profileMethod{
			WalkOrder: order, Order: method.Order, Class: uint8(method.Class), CursorType: uint8(method.CursorType),
			HasKey: method.HasKey, Field: method.Ordering.Field, IsDescending: method.Ordering.IsDescending,
			Window: planned.Window, FixedPageSize: planned.FixedPageSize, MaxCursorBytes: planned.MaxCursorBytes,
			MaxIDBytes: planned.MaxIDBytes, CursorHash: uint32(xxh3.HashString(used.CursorFormat)), IsScanned: planned.IsScanned,
		})
	}
}

func isSeekable(method iterator.Method) bool { return method.Class == iterator.ClassSeekable }

// Choice is what a Source holds beyond its Profile. Tokens store these values.
type Choice struct {
	// MethodIndex counts the earlier methods of the profile for the walk's order.
	MethodIndex int
	// FilterFlags says how the query was divided, which depends on the connector's code.
	FilterFlags int
	// MaxFileMemoryBytes depends on the node.
	MaxFileMemoryBytes int
}

// The bits of Choice.FilterFlags.
const (
	isEmptyFlag = 1 << iota
	isFilteredFlag
	isSparseFlag
	isPrefilteredFlag
	readsFilesFlag
	readsTextFlag
)

// FindChoice returns the Choice of planned, a source of walkPlan with this profile.
func (p *Profile) FindChoice(walkPlan *Plan, planned *Source) (choice Choice, isFound bool) {
	choice.MaxFileMemoryBytes = planned.MaxFileMemoryBytes
	for bit, isSet := range []bool{
		planned.IsEmpty, planned.IsFiltered, planned.IsSparse, planned.IsPrefiltered,
		planned.MaxFileBytes > 0, planned.MaxTextBytes > 0,
	} {
		if isSet {
			choice.FilterFlags |= 1 << bit
		}
	}
	for ; ; choice.MethodIndex++ {
		method := p.findMethod(walkPlan.GetSourceOrder(), choice.MethodIndex)
		if method == nil || method.getMethod() == planned.Method {
			return choice, method != nil
		}
	}
}

func (p *Profile) findMethod(order source.Order, methodIndex int) *profileMethod {
	for index := range p.Methods {
		if p.Methods[index].WalkOrder == order {
			if methodIndex--; methodIndex < 0 {
				return &p.Methods[index]
			}
		}
	}
	return nil
}

// Restorer builds the sources of a plan from their profiles.
type Restorer struct {
	plan *Plan
	// schemaByShape holds the fields that the query reads.
	schemaByShape map[uint64]query.Schema
}

// NewRestorer returns the Restorer of walkPlan, which has its query and its order.
func NewRestorer(walkPlan *Plan) *Restorer {
	return &Restorer{plan: walkPlan, schemaByShape: map[uint64]query.Schema{}}
}

func (r *Restorer) selectFields(profile *Profile) query.Schema {
	selected, isKnown := r.schemaByShape[profile.Shape]
	if !isKnown {
		schema := make(query.Schema, len(profile.Fields))
		for index, field := range profile.Fields {
			schema[index] = query.Field{
				Name: field.Name, Type: query.FieldType(field.Type), Pushdown: query.Pushdown(field.Pushdown),
				Traits: query.Traits(field.Traits),
			}
		}
		selected = r.plan.selectFields(schema)
		r.schemaByShape[profile.Shape] = selected
	}
	return selected
}

// RestoreSource sets all of planned, a zero value, but its name. It reports whether choice fits profile.
func (r *Restorer) RestoreSource(planned *Source, profile *Profile, choice Choice) bool {
	method := profile.findMethod(r.plan.GetSourceOrder(), choice.MethodIndex)
	if method == nil || method.Window < 1 || method.Class > uint8(iterator.ClassKeyset) {
		return false
	}
	planned.Schema, planned.ScopeHash = r.selectFields(profile), profile.ScopeHash
	planned.KeyRules = selectKeyRules(profile.HasPreciseTimes)
	planned.Method, planned.Window, planned.FixedPageSize = method.getMethod(), method.Window, method.FixedPageSize
	planned.MaxCursorBytes, planned.MaxIDBytes = method.MaxCursorBytes, method.MaxIDBytes
	planned.IsScanned = method.IsScanned || r.plan.RuleRevision == source.RuleRevisionFormat6 && profile.lacksRanges(method)
	r.restoreFormatHash(planned, profile, method)
	planned.restoreFilter(profile, choice)
	if planned.OmitsStreamFormat = !profile.KeyNeedsStreamFormat; method.WalkOrder != source.OrderSource && isSeekable(planned.Method) {
		planned.GatewaySettings = profile.GatewaySettings
	}
	return true
}

// lacksRanges reports whether method seeks in a source that had no ranges, which a profile of 0.7.0 does not state. The
// interleave would have used them.
func (p *Profile) lacksRanges(method *profileMethod) bool {
	interleaved := p.findMethod(source.OrderSource, 0)
	return isSeekable(method.getMethod()) && interleaved != nil && iterator.Class(interleaved.Class) < iterator.ClassSeekable
}

// restoreFormatHash sets the FormatHash of planned from the settings of profile and the cursor format of method.
func (r *Restorer) restoreFormatHash(planned *Source, profile *Profile, method *profileMethod) {
	planned.FormatHash = r.plan.addSettingHashes(uint64(method.CursorHash), planned, &source.SettingHashes{
		Common: profile.CommonHash, TimeOrders: profile.TimeOrdersHash,
		ValueByField: profile.ValueHashes, PushdownByField: profile.PushdownHashes,
	}, profile.GatewaySettings)
}

// RestorePageSize repeats Plan.AdoptPageSize for planned, which was restored from profile. It takes only the cursor
// format from resized, and reports whether that has a method of ClassSeekable.
func (r *Restorer) RestorePageSize(planned *Source, profile, resized *Profile) bool {
	index := slices.IndexFunc(resized.Methods, func(method profileMethod) bool { return isSeekable(method.getMethod()) })
	if index >= 0 {
		r.restoreFormatHash(planned, profile, &resized.Methods[index])
	}
	return index >= 0
}

func (s *Source) restoreFilter(profile *Profile, choice Choice) {
	flags := choice.FilterFlags
	s.IsEmpty, s.IsFiltered = flags&isEmptyFlag != 0, flags&isFilteredFlag != 0
	s.IsSparse, s.IsPrefiltered = flags&isSparseFlag != 0, flags&isPrefilteredFlag != 0
	if s.MaxFileMemoryBytes = choice.MaxFileMemoryBytes; s.IsFiltered {
		s.ExtraRowCost = profile.ExtraRowCost
	}
	if limit := profile.FileLimit; limit != nil && flags&readsFilesFlag != 0 {
		s.MaxFileBytes = min(limit.MaxBytes, MaxFileMemoryBytes)
	}
	if limit := profile.FileLimit; limit != nil && flags&readsTextFlag != 0 {
		s.MaxTextBytes = min(limit.MaxTextBytes, MaxFileMemoryBytes)
	}
}
