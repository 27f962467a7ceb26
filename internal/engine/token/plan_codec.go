package token

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxSetting bounds every count and size in an encoded plan.
const maxSetting = 1 << 20

// orders lists the orders by the value that a token stores.
var orders = []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest}

// sourceColumn is one setting of a planned source. A plan is stored column by column, because the settings of
// different sources repeat and then compress to almost nothing.
type sourceColumn struct {
	get func(*plan.Source) int
	set func(*plan.Source, int)
}

var sourceColumns = []sourceColumn{
	{func(s *plan.Source) int { return s.Window - 1 }, func(s *plan.Source, value int) { s.Window = value + 1 }},
	{func(s *plan.Source) int { return s.MaxCursorBytes }, func(s *plan.Source, value int) { s.MaxCursorBytes = value }},
	{func(s *plan.Source) int { return s.MaxIDBytes }, func(s *plan.Source, value int) { s.MaxIDBytes = value }},
	newFormatHashColumn(0, 8),
	{
		func(s *plan.Source) int {
			return packFlags(s.FixedPageSize, s.IsFiltered, s.IsSparse, s.IsEmpty) | int(s.Method.CursorType)<<4 |
				packFlags(s.IsPrefiltered, s.WaitsForSlot, s.KeepsFilteredTurns, s.IsScanned)<<6
		},
		func(s *plan.Source, value int) {
			s.FixedPageSize = value&1 != 0
			s.IsFiltered = value&2 != 0
			s.IsSparse = value&4 != 0
			s.IsEmpty = value&8 != 0
			s.Method.CursorType, s.IsPrefiltered = source.CursorType(value>>4&3), value>>6&1 != 0
			s.WaitsForSlot, s.KeepsFilteredTurns, s.IsScanned = value>>7&1 != 0, value>>8&1 != 0, value>>9&1 != 0
		},
	},
	newFormatHashColumn(8, 8),
	newFormatHashColumn(16, 16),
	{func(s *plan.Source) int { return s.ExtraRowCost }, func(s *plan.Source, value int) { s.ExtraRowCost = value }},
}

// trailingColumns end a plan. Those after the last one with a value above zero are left out, unless a scope checksum follows.
var trailingColumns = []sourceColumn{
	{func(s *plan.Source) int { return s.MaxFileMemoryBytes }, func(s *plan.Source, value int) { s.MaxFileMemoryBytes = value }},
	{func(s *plan.Source) int { return s.MaxFileBytes }, func(s *plan.Source, value int) { s.MaxFileBytes = value }},
	{func(s *plan.Source) int { return s.MaxTextBytes }, func(s *plan.Source, value int) { s.MaxTextBytes = value }},
	{getScopeHash, func(s *plan.Source, value int) { s.ScopeHash = value }},
}

func getScopeHash(planned *plan.Source) int { return planned.ScopeHash }

func newFormatHashColumn(shift, width int) sourceColumn {
	return sourceColumn{
		func(s *plan.Source) int { return int(s.FormatHash >> shift & (1<<width - 1)) },
		func(s *plan.Source, value int) { s.FormatHash |= uint32(value) << shift },
	}
}

// sourceOrders lists the orders of a source by the value that a token stores.
var sourceOrders = []source.Order{source.OrderSource, source.OrderNewest, source.OrderOldest}

// keyRules lists the rules of a source by the value that a token stores.
var keyRules = []source.KeyRules{source.KeyRulesCurrent, source.KeyRulesTruncatedTime, source.KeyRulesFormat3, source.KeyRulesFormat1}

// appendMethod appends the method of a source but for its cursor type, and its KeyRules. The field of a time order is implied.
func appendMethod(buffer []byte, planned *plan.Source) []byte {
	method := &planned.Method
	packed := slices.Index(sourceOrders, method.Order)<<4 | int(method.Class)<<2 | packFlags(method.HasKey, method.Ordering.IsDescending)
	buffer = appendInteger(buffer, slices.Index(keyRules, planned.KeyRules)*len(sourceOrders)<<4+packed)
	if method.Order != source.OrderSource {
		return buffer
	}
	return appendSection(buffer, []byte(method.Ordering.Field))
}

func (r *textReader) readMethod(planned *plan.Source) {
	method, methodCount := &planned.Method, len(sourceOrders)<<4
	packed := r.readInteger(len(keyRules) * methodCount)
	planned.KeyRules = keyRules[packed/methodCount]
	packed %= methodCount
	method.Order, method.Class, method.HasKey = sourceOrders[packed>>4], iterator.Class(packed>>2&3), packed&1 != 0
	method.Ordering = plan.GetTimeOrdering(method.Order)
	if method.Order == source.OrderSource {
		method.Ordering = source.Ordering{Field: r.readSection(), IsDescending: packed&2 != 0}
	}
}

func packFlags(flags ...bool) (value int) {
	for index, flag := range flags {
		if flag {
			value |= 1 << index
		}
	}
	return value
}

func appendInteger(buffer []byte, value int) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// ruleRevisions lists the revisions by the value that a token stores above the planFlagWidth flags of its plan.
var ruleRevisions = []source.RuleRevision{source.RuleRevisionFormat6, source.RuleRevisionCurrent}

const planFlagWidth = 5

// appendPlanHeader appends the part of walkPlan that does not describe its sources.
func appendPlanHeader(buffer []byte, walkPlan *plan.Plan) []byte {
	buffer = appendSection(buffer, []byte(walkPlan.QueryText))
	grammarIndex := int(max(walkPlan.Query.GetGrammar(), query.Grammar1) - query.Grammar1)
	buffer = appendInteger(buffer, grammarIndex*len(orders)+slices.Index(orders, walkPlan.Order))
	return appendInteger(buffer, slices.Index(ruleRevisions, walkPlan.RuleRevision)<<planFlagWidth|packFlags(
		walkPlan.HasAllSources, walkPlan.UsesContract, walkPlan.ReadsSequentially, walkPlan.IsFormat1, walkPlan.UsesCatalog))
}

// readPlanHeader returns a plan without sources.
func (r *textReader) readPlanHeader() (*plan.Plan, error) {
	walkPlan := &plan.Plan{QueryText: r.readSection()}
	packed, flags := r.readInteger(maxSetting), r.readInteger(maxSetting)
	if packed/len(orders) > int(query.LatestGrammar-query.Grammar1) {
		return nil, fmt.Errorf("%w: its query has a later grammar", ErrTooNew)
	}
	if flags>>planFlagWidth >= len(ruleRevisions) {
		return nil, fmt.Errorf("%w: its plan has a later revision of the rules", ErrTooNew)
	}
	walkPlan.Order, walkPlan.RuleRevision = orders[packed%len(orders)], ruleRevisions[flags>>planFlagWidth]
	walkPlan.HasAllSources, walkPlan.UsesContract, walkPlan.ReadsSequentially = flags&1 != 0, flags&2 != 0, flags&4 != 0
	walkPlan.IsFormat1, walkPlan.UsesCatalog = flags&8 != 0, flags&16 != 0
	var err error
	if walkPlan.Query, err = (query.Grammar1 + query.Grammar(packed/len(orders))).Parse(walkPlan.QueryText); err != nil {
		return nil, fmt.Errorf("%w: parse query: %w", errMalformed, err)
	}
	return walkPlan, nil
}

func encodePlan(walkPlan *plan.Plan) []byte {
	var schemas []query.Schema
	schemaIndexes := make([]int, len(walkPlan.Sources))
	for index := range walkPlan.Sources {
		schema := walkPlan.Sources[index].Schema
		schemaIndexes[index] = slices.IndexFunc(schemas, func(other query.Schema) bool { return slices.Equal(schema, other) })
		if schemaIndexes[index] < 0 {
			schemaIndexes[index], schemas = len(schemas), append(schemas, schema)
		}
	}
	buffer := appendPlanHeader(nil, walkPlan)
	buffer = appendInteger(buffer, len(schemas))
	for _, schema := range schemas {
		buffer = appendInteger(buffer, len(schema))
		for _, field := range schema {
			buffer = appendInteger(appendSection(buffer, []byte(field.Name)), int(field.Traits)<<5|int(field.Type)<<2|int(field.Pushdown))
		}
	}
	buffer = appendInteger(buffer, len(walkPlan.Sources))
	for _, schemaIndex := range schemaIndexes {
		buffer = appendInteger(buffer, schemaIndex)
	}
	for _, column := range sourceColumns {
		for index := range walkPlan.Sources {
			buffer = appendInteger(buffer, column.get(&walkPlan.Sources[index]))
		}
	}
	for index := range walkPlan.Sources {
		buffer = appendMethod(buffer, &walkPlan.Sources[index])
	}
	usedLength := len(buffer)
	for _, column := range trailingColumns {
		for index := range walkPlan.Sources {
			buffer = appendInteger(buffer, column.get(&walkPlan.Sources[index]))
		}
		if hasValue(walkPlan, column.get) {
			usedLength = len(buffer)
		}
	}
	for _, sum := range walkPlan.ScopeChecksum {
		buffer = appendInteger(buffer, sum)
		usedLength = len(buffer)
	}
	return compress(buffer[:usedLength])
}

// textReader reads the integers and sections of a decompressed plan. After a failure every read returns zero.
type textReader struct {
	text      string
	hasFailed bool
}

// readInteger reads a value below limit.
func (r *textReader) readInteger(limit int) int {
	value, length := binary.Uvarint([]byte(r.text[:min(len(r.text), binary.MaxVarintLen32)]))
	if length <= 0 || value >= uint64(limit) {
		*r = textReader{hasFailed: true}
		return 0
	}
	r.text = r.text[length:]
	return int(value)
}

// readLength reads the number of the elements that follow, each of which takes a byte or more.
func (r *textReader) readLength() int { return r.readInteger(len(r.text)) }

func (r *textReader) readSection() string {
	length := r.readLength()
	if length > len(r.text) {
		*r = textReader{hasFailed: true}
		return ""
	}
	section := r.text[:length]
	r.text = r.text[length:]
	return section
}

func (r *textReader) readSchemas() []query.Schema {
	schemas := make([]query.Schema, r.readLength())
	for index := range schemas {
		schemas[index] = make(query.Schema, r.readLength())
		for fieldIndex := range schemas[index] {
			name, packed := r.readSection(), r.readInteger(1<<13)
			schemas[index][fieldIndex] = query.Field{Name: name, Type: query.FieldType(packed >> 2 & 7), Pushdown: query.Pushdown(packed & 3), Traits: query.Traits(packed >> 5)}
		}
	}
	return schemas
}

// decodePlan sets t.Plan from t.encodedPlan. It has no slots and, unless it has UsesCatalog, no source names.
func (t *Token) decodePlan() error {
	text, err := decompress(t.encodedPlan)
	if err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	reader := &textReader{text: text}
	if t.Plan, err = reader.readPlanHeader(); err != nil {
		return err
	}
	if !t.Plan.UsesCatalog {
		return readSources(reader, t.Plan)
	}
	t.catalogPlan, err = reader.readCatalogPlan(t.Plan, t.directory)
	return err
}

func readSources(reader *textReader, walkPlan *plan.Plan) error {
	schemas := reader.readSchemas()
	walkPlan.Sources = make([]plan.Source, reader.readLength())
	if len(schemas) == 0 || len(walkPlan.Sources) == 0 {
		return errMalformed
	}
	for index := range walkPlan.Sources {
		walkPlan.Sources[index].Schema = schemas[reader.readInteger(len(schemas))]
	}
	for _, column := range sourceColumns {
		for index := range walkPlan.Sources {
			column.set(&walkPlan.Sources[index], reader.readInteger(maxSetting))
		}
	}
	for index := range walkPlan.Sources {
		reader.readMethod(&walkPlan.Sources[index])
	}
	for _, column := range trailingColumns {
		if reader.text == "" {
			break
		}
		for index := range walkPlan.Sources {
			column.set(&walkPlan.Sources[index], reader.readInteger(plan.MaxFileMemoryBytes+1))
		}
	}
	for reader.text != "" && len(walkPlan.ScopeChecksum) < plan.MaxChecksumLength {
		walkPlan.ScopeChecksum = append(walkPlan.ScopeChecksum, reader.readInteger(plan.ChecksumModulus))
	}
	if reader.hasFailed {
		return errMalformed
	}
	return nil
}

// hasValue reports whether get is positive for any source of walkPlan.
func hasValue(walkPlan *plan.Plan, get func(*plan.Source) int) bool {
	for index := range walkPlan.Sources {
		if get(&walkPlan.Sources[index]) > 0 {
			return true
		}
	}
	return false
}
