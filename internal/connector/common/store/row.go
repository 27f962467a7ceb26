// Package store holds what the connectors of databases and search engines share, besides their cursors: rows, time
// ranges, lists of terms, counts and the lookup of one record.
package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// maxQuotedCharacters bounds the value that a part of query.UnsearchablePartsField quotes.
const maxQuotedCharacters = 100

type member struct {
	name  string
	value []byte
}

// RowBuilder builds rows in which a value that cannot be read is listed, and fails nothing. The zero value is ready for use.
type RowBuilder struct {
	// MaxRowBytes, if positive, is the length beyond which a row loses its longest members.
	MaxRowBytes int

	builder           record.Builder
	withheldNames     []string
	members           []member
	readings          match.Readings
	unsearchableParts []string
	unparsedValues    map[string]json.RawMessage
}

// AddMember adds a member to the next row. value is JSON, and must not change before BuildRow.
func (b *RowBuilder) AddMember(name string, value []byte) {
	b.members = append(b.members, member{name, value})
}

// AddUnsearchablePart lists the member name in the next row's query.UnsearchablePartsField.
func (b *RowBuilder) AddUnsearchablePart(name, cause string) {
	b.unsearchableParts = append(b.unsearchableParts, name+": "+cause)
}

// AddUnreadableValue is AddUnsearchablePart for a value, given as JSON, that does not have the type of its field.
func (b *RowBuilder) AddUnreadableValue(name string, fieldType query.FieldType, value []byte) {
	text := string(value)
	_ = json.Unmarshal(value, &text) // Any other value than a string is quoted as it is written.
	b.AddUnsearchablePart(name, fmt.Sprintf("%.*q cannot be read as a %s", maxQuotedCharacters, text, fieldType))
}

// AddUnparsedValue adds value, which is JSON, to the next row's query.UnparsedValuesMember.
func (b *RowBuilder) AddUnparsedValue(name string, value []byte) {
	if b.unparsedValues == nil {
		b.unparsedValues = map[string]json.RawMessage{}
	}
	// Only the scalars are compared, and they cannot exceed the nesting limit of a row.
	b.unparsedValues[name] = slices.Concat([]byte("["), bytes.Join(slices.Collect(record.IterateScalars(value)), []byte(",")), []byte("]"))
}

// BuildRow parses the members added since its last call into target, which is valid until its next call.
func (b *RowBuilder) BuildRow(id string, target *record.Record) error {
	defer func() {
		b.members = b.members[:0]
		b.unsearchableParts = b.unsearchableParts[:0]
		b.withheldNames = b.withheldNames[:0]
		clear(b.unparsedValues)
		b.readings = nil
	}()
	if err := b.joinValidMembers(id, target); err != nil || b.MaxRowBytes == 0 {
		return err
	}
	return b.withholdLongMembers(id, target)
}

func (b *RowBuilder) joinValidMembers(id string, target *record.Record) error {
	if b.joinMembers(id, b.members, target) == nil {
		return nil
	}
	b.members = slices.DeleteFunc(b.members, func(candidate member) bool {
		err := b.joinMembers(id, []member{candidate}, target)
		if err != nil {
			b.AddUnsearchablePart(candidate.name, err.Error())
		}
		return err != nil
	})
	return b.joinMembers(id, b.members, target)
}

func (b *RowBuilder) joinMembers(id string, members []member, target *record.Record) error {
	b.builder.Reset(cmp.Or(id, emptyID))
	for _, current := range members {
		b.builder.AddJSON(current.name, current.value)
	}
	if len(b.unsearchableParts) > 0 {
		b.builder.AddStrings(query.UnsearchablePartsField, b.unsearchableParts)
	}
	if len(b.withheldNames) > 0 {
		slices.Sort(b.withheldNames)
		b.builder.AddStrings(query.UnsearchedFieldsMember, b.withheldNames)
	}
	if len(b.unparsedValues) > 0 {
		value, err := json.Marshal(b.unparsedValues)
		if err != nil {
			return errors.New("an unparsed value is not JSON")
		}
		b.builder.AddJSON(query.UnparsedValuesMember, value)
	}
	if readings := b.readings.Encode(); readings != nil {
		b.builder.AddJSON(query.ReadingsMember, readings)
	}
	return b.builder.Finish(target)
}
