package rest

import (
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

var jsonNumberPattern = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?$`)

// memberMapping says where the API's rows hold one member of the engine's rows.
type memberMapping struct {
	name, path string
	// fieldType is zero for a member that is shown but not searchable.
	fieldType query.FieldType
}

// listMembers returns the declared fields and the keys of response.fields, sorted by name.
func (o *options) listMembers() []memberMapping {
	pathByName := map[string]string{}
	for _, field := range o.schema {
		pathByName[field.Name] = gjson.Escape(field.Name)
	}
	maps.Copy(pathByName, o.Response.Fields)
	var members []memberMapping
	for _, name := range slices.Sorted(maps.Keys(pathByName)) {
		field, _ := o.schema.Find(name)
		members = append(members, memberMapping{name: name, path: pathByName[name], fieldType: field.Type})
	}
	return members
}

// rowEmitter converts the rows of one reply and passes them to yield.
type rowEmitter struct {
	*connector
	yield   func(*source.Row) error
	builder record.Builder
	row     source.Row
}

// emitRow yields item. cursor is nil unless the source pages by keyset.
func (e *rowEmitter) emitRow(item gjson.Result, cursor []byte) error {
	id := e.readID(item)
	if id == "" {
		return newInvalidReplyError("a row has no string or number at response.id")
	}
	e.builder.Reset(id)
	for _, member := range e.members {
		if err := e.addMember(member, item.Get(member.path)); err != nil {
			return err
		}
	}
	if err := e.builder.Finish(&e.row.Record); err != nil {
		return newInvalidReplyError("response.fields maps a row to invalid JSON")
	}
	e.row.Cursor = cursor
	return e.yield(&e.row)
}

func (c *connector) readID(item gjson.Result) string { return getScalarText(item.Get(c.Response.ID)) }

func (e *rowEmitter) addMember(member memberMapping, found gjson.Result) error {
	isEmptyString := found.Type == gjson.String && found.Str == ""
	switch {
	case found.Type == gjson.Null, isEmptyString && (member.fieldType == query.Time || member.fieldType == query.Number):
	case member.fieldType == query.Time:
		instant, err := e.parseTime(member.name, found)
		if err != nil {
			return err
		}
		e.builder.AddTime(member.name, instant)
	case member.fieldType == query.Number && jsonNumberPattern.MatchString(found.Str):
		e.builder.AddJSON(member.name, []byte(found.Str))
	default:
		e.builder.AddJSON(member.name, []byte(found.Raw))
	}
	return nil
}

func (c *connector) parseTime(fieldName string, found gjson.Result) (time.Time, error) {
	instant, ok := c.Response.TimeFormat.parseTime(getScalarText(found))
	if !ok {
		return time.Time{}, newInvalidReplyError("field %q of a row is not a time in response.time_format", fieldName)
	}
	return instant, nil
}

// readTime returns the value of item by which the time orders sort.
func (c *connector) readTime(item gjson.Result) (time.Time, error) {
	index := slices.IndexFunc(c.members, func(member memberMapping) bool { return member.name == timeFieldName })
	return c.parseTime(timeFieldName, item.Get(c.members[index].path))
}
