package postgres

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// rowReader turns the result of a page statement into rows.
type rowReader struct {
	table  *table
	fields []field
	page   *keyset.Page
	// matcher, if set, decides on the rows with a value that the server could not compare.
	matcher  *match.Matcher
	residual query.Filter
	emit     func(*source.Row)
	builder  store.RowBuilder
	row      source.Row
}

func isTrue(value []byte) bool { return slices.Equal(value, []byte{1}) }

// readRow reads the id, the time key, isMatchColumn, isLastColumn, the result of formatIDOrder, and for each field its value and what of it is unreadable.
func (r *rowReader) readRow(values [][]byte) error {
	id, timeKey, isMatch, isLast, fieldValues := values[0], values[1], isTrue(values[2]), isTrue(values[3]), values[5:]
	if id == nil {
		return source.Errorf(api.SourceInvalidResponse, "id_column is null in a row")
	}
	key := keyset.Key{ID: string(id), Time: parseTimeKey(timeKey)}
	cursor, err := r.page.AdvanceWithOrder(key, keyset.IDOrder(binary.BigEndian.Uint16(values[4])))
	if isLast {
		r.page.EndReply()
	}
	if cursor == nil || !isMatch {
		return err
	}
	for index, field := range r.fields {
		r.addField(field, fieldValues[2*index], fieldValues[2*index+1])
		if field.name == source.TimeField && len(fieldValues[2*index]) == 0 && key.Time != nullTimeKey {
			r.builder.AddMember(field.name, formatSortTime(key.Time))
		}
	}
	if err := r.builder.BuildRow(key.ID, &r.row.Record); err != nil {
		return source.Errorf(api.SourceInvalidResponse, "a row cannot be written as JSON: %v", err)
	}
	if r.matcher != nil && r.row.GetValue(query.UnparsedValuesMember) != nil && !r.matcher.Match(&r.row.Record) {
		return nil
	}
	r.row.Cursor = cursor
	r.row.Locator = r.row.Locator[:0]
	if r.table.canLocate(key.ID) {
		r.row.Locator = keyset.AppendLocator(r.row.Locator, key.ID)
	}
	r.emit(&r.row)
	return nil
}

func (r *rowReader) addField(field field, value, unreadableValue []byte) {
	switch {
	case value == nil:
		value = []byte("null")
	case len(value) == 0:
		r.builder.AddOverlongMember(field.name)
		return
	case field.fieldType == query.Text && field.column.hasType("bytea"):
		r.builder.AddUnsearchablePart(field.name, "binary data is not decoded; convert it to text in a view")
	case field.fieldType != 0 && field.column.hasType("xml") && bytes.ContainsRune(value, '&') && !r.table.hasMarkup(field):
		r.builder.AddUnsearchablePart(field.name, "XML references are not decoded; convert the value to text in a view")
	}
	value, isLossy := field.unmaskValue(value)
	if isLossy {
		r.builder.AddUnsearchablePart(field.name, "some bytes are not UTF-8")
	}
	if unreadableValue != nil {
		unreadableValue, _ = field.unmaskValue(unreadableValue)
		r.builder.AddUnparsedValue(field.name, unreadableValue)
		for first := range record.IterateScalars(unreadableValue) {
			r.builder.AddUnreadableValue(field.name, field.fieldType, first)
			break
		}
	}
	if field.hasSecondDecoding {
		r.builder.AddMemberWithSecondDecoding(field.name, field.fieldType, value, r.residual)
	} else {
		r.builder.AddMember(field.name, value)
	}
}
