package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxSetting bounds the counts and the sizes of a plan, but for those of files.
const maxSetting = 1 << 20

// gatewaySettings holds what a plan says about the progress markers and the entry of a gateway.
type gatewaySettings struct {
	// markerPageSize is the page size from which the gateway has derived its markers, or zero for its source's.
	markerPageSize int
	isDescribed    bool
}

// planReader reads a decompressed plan. After a failure every read returns zero.
type planReader struct {
	data      []byte
	hasFailed bool
}

// readInteger reads a value below limit.
func (r *planReader) readInteger(limit int) int {
	value, length := binary.Uvarint(r.data)
	if length <= 0 || value >= uint64(limit) {
		*r = planReader{hasFailed: true}
		return 0
	}
	r.data = r.data[length:]
	return int(value)
}

// readLength reads the number of the elements that follow, each of which takes a byte or more.
func (r *planReader) readLength() int { return r.readInteger(len(r.data)) }

func (r *planReader) readText() string {
	text, rest := cutSection(r.data)
	*r = planReader{data: rest, hasFailed: r.hasFailed || text == nil}
	return string(text)
}

func (r *planReader) readSchemas() []query.Schema {
	schemas := make([]query.Schema, r.readLength())
	for index := range schemas {
		schemas[index] = make(query.Schema, r.readLength())
		for fieldIndex := range schemas[index] {
			name, packed := r.readText(), r.readInteger(1<<13)
			schemas[index][fieldIndex] = query.Field{
				Name: name, Type: query.FieldType(packed >> 2 & 7), Pushdown: query.Pushdown(packed & 3),
				Traits: query.Traits(packed >> 5),
			}
		}
	}
	return schemas
}

// decodePlan sets the plan of w, which began with format 1 if isFormat1.
func (w *Walk) decodePlan(text string, isFormat1 bool) (err error) {
	const orderCount, grammarCount = 3, 3
	reader := &planReader{data: []byte(text)}
	w.Plan = &plan.Plan{QueryText: reader.readText(), IsFormat1: isFormat1, RuleRevision: source.RuleRevisionFormat6}
	flags := reader.readInteger(grammarCount * orderCount << 1)
	w.Plan.Order = [orderCount]api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest}[flags>>1%orderCount]
	w.Plan.HasAllSources = flags&1 != 0
	schemas := reader.readSchemas()
	w.Plan.Sources = make([]plan.Source, reader.readLength())
	if len(schemas) == 0 || len(w.Plan.Sources) == 0 {
		return errors.New("plan has no source")
	}
	w.gatewaySettings = make([]gatewaySettings, len(w.Plan.Sources))
	for index := range w.Plan.Sources {
		w.Plan.Sources[index].Schema = schemas[reader.readInteger(len(schemas))]
	}
	if w.readColumns(reader); reader.hasFailed {
		return errors.New("plan is truncated")
	}
	grammar := query.Grammar2 + query.Grammar(flags>>1/orderCount)
	if isFormat1 {
		grammar = query.Grammar1
	}
	if w.Plan.Query, err = grammar.Parse(w.Plan.QueryText); err != nil {
		return fmt.Errorf("parse query: %w", err)
	}
	return nil
}

// column sets one setting of a source. A plan is stored column by column.
type column func(planned *plan.Source, settings *gatewaySettings, value int)

// columns starts with those of format 1.
var columns = []column{
	func(s *plan.Source, _ *gatewaySettings, value int) { s.Window = value + 1 },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.MaxCursorBytes = value },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.MaxIDBytes = value },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.FormatHash = uint32(value) },
	func(s *plan.Source, settings *gatewaySettings, value int) {
		s.FixedPageSize, s.IsFiltered, s.IsSparse, s.IsEmpty = value&1 != 0, value&2 != 0, value&4 != 0, value&8 != 0
		s.Method.CursorType = source.CursorType(value >> 4 & 3)
		s.IsPrefiltered, settings.isDescribed = value&64 != 0, value&128 != 0
	},
	func(s *plan.Source, _ *gatewaySettings, value int) { s.FormatHash |= uint32(value) << 8 },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.FormatHash |= uint32(value) << 16 },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.ExtraRowCost = value },
}

// trailingColumns end a plan. Those after the last one with a value above zero are left out.
var trailingColumns = []column{
	func(s *plan.Source, _ *gatewaySettings, value int) { s.MaxFileMemoryBytes = value },
	func(_ *plan.Source, settings *gatewaySettings, value int) { settings.markerPageSize = value },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.MaxFileBytes = value },
	// The other bits say where the walk had inferred its rows without a time to be.
	func(s *plan.Source, _ *gatewaySettings, value int) {
		if hasPreciseTimes := value&2 != 0; hasPreciseTimes && s.KeyRules == source.KeyRulesCurrent {
			s.KeyRules = source.KeyRulesTruncatedTime
		}
	},
	func(s *plan.Source, _ *gatewaySettings, value int) { s.MaxTextBytes = value },
	func(s *plan.Source, _ *gatewaySettings, value int) { s.ScopeHash = value },
}

func (w *Walk) readColumns(reader *planReader) {
	const format1ColumnCount = 5
	readColumn := func(set column, limit int) {
		for index := range w.Plan.Sources {
			set(&w.Plan.Sources[index], &w.gatewaySettings[index], reader.readInteger(limit))
		}
	}
	for index, set := range columns {
		if index < format1ColumnCount || !w.Plan.IsFormat1 {
			readColumn(set, maxSetting)
		}
	}
	for index := range w.Plan.Sources {
		if planned := &w.Plan.Sources[index]; w.Plan.IsFormat1 {
			assignFormat1Method(planned, w.Plan.GetSourceOrder())
		} else {
			reader.readMethod(planned)
		}
	}
	for _, set := range trailingColumns {
		if len(reader.data) > 0 {
			readColumn(set, math.MaxInt32)
		}
	}
}

func (r *planReader) readMethod(planned *plan.Source) {
	const orderCount, methodCount = 3, 3 << 4
	method, packed := &planned.Method, r.readInteger(2*methodCount)
	if pinsSettings := packed >= methodCount; !pinsSettings {
		planned.KeyRules = source.KeyRulesFormat3
	}
	packed %= methodCount
	method.Order = [orderCount]source.Order{source.OrderSource, source.OrderNewest, source.OrderOldest}[packed>>4]
	method.Class, method.HasKey = iterator.Class(packed>>2&3), packed&1 != 0
	method.Ordering = plan.GetTimeOrdering(method.Order)
	if method.Order == source.OrderSource {
		method.Ordering = source.Ordering{Field: r.readText(), IsDescending: packed&2 != 0}
	}
}
