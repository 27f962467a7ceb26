package postgres

import (
	"fmt"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
)

// scalarsPath selects the scalars of a JSON value at any depth. In the text of an object, an escape such as \n would
// become part of the next word.
const scalarsPath = `strict $.** ? (@.type() != "object" && @.type() != "array")`

var sqlTypeByFieldType = map[query.FieldType]string{query.Time: "timestamptz", query.Number: "numeric"}

// field is a member with its column. A row shows the value that a condition compares, so that the server and the
// engine agree whatever the type of the column.
type field struct {
	member
	column column
	locale locale
	// roundsTime is true for the field by which rows sort, unless the walk has source.KeyRulesTruncatedTime.
	roundsTime bool
	// hasSecondDecoding is set by selectDecodings.
	hasSecondDecoding bool
	// A float is written in digits unless the server's text of it is LIKE one of exponentTerms, which need no quoting.
	exponentTerms []string
}

func (f field) isJSON() bool { return f.column.hasType("json", "jsonb") }

// isPlain is true if a condition reads the column as it is, so that an index on the column can serve it.
func (f field) isPlain() bool { return !f.column.IsArray && !f.isJSON() && !f.isParsed() }

// formatElements returns a FROM item with one row for each element of the column, in the column "element". It
// returns "" if the column cannot hold several values.
func (f field) formatElements() string {
	name := "t." + f.column.quoteName()
	switch {
	case f.column.IsArray && !f.isJSON():
		return fmt.Sprintf("(SELECT unnest(%s)) AS elements(element)", name)
	case f.isJSON():
		return fmt.Sprintf("(SELECT jsonb_path_query(%s, '%s') #>> '{}') AS elements(element)", f.formatJSONB(), scalarsPath)
	default:
		return ""
	}
}

// formatCast converts one value of the column to the type of the field. It leaves alone the types that compare with
// that type as they are, so that their indexes apply.
func (f field) formatCast(value string) string {
	switch {
	case f.fieldType == query.Time && f.column.isTemporal(), f.fieldType == query.Number && f.column.isInteger():
		return value
	case f.isParsed() && f.fieldType == query.Time && !f.roundsTime:
		// The cast rounds to microseconds.
		return fmt.Sprintf(`CASE WHEN %s THEN regexp_replace(%s::text, $re$(\.[0-9]{6})[0-9]+$re$, $re$\1$re$)::timestamptz END`, f.formatValidity(value), value)
	case f.isParsed():
		return fmt.Sprintf("CASE WHEN %s THEN %s::text::%s END", f.formatValidity(value), value, sqlTypeByFieldType[f.fieldType])
	case f.fieldType == query.Number && f.column.hasType("numeric", "money"):
		return value + "::numeric"
	case f.fieldType == query.Number:
		// A direct cast would round a float to 15 digits.
		return value + "::text::numeric"
	case f.column.hasType("float4", "float8"):
		condition := "strpos(" + value + "::text, 'e') > 0"
		if f.exponentTerms != nil {
			condition += fmt.Sprintf(" AND %s::text NOT LIKE ALL ('{%s}')", value, strings.Join(f.exponentTerms, ","))
		}
		return fmt.Sprintf("CASE WHEN %s THEN %[2]s::text::numeric::text ELSE %[2]s::text END", condition, value)
	case f.column.hasType("inet"):
		// A cast would append the netmask to the address of a host.
		return "abbrev(" + value + ")"
	case !f.column.IsDeterministic:
		return value + `::text COLLATE "C"`
	default:
		return value + "::text"
	}
}

// formatOutput converts one value of the column to what a row shows.
func (f field) formatOutput(value string) string {
	value = f.formatCast(value)
	if f.fieldType != query.Time {
		return value
	}
	if f.column.hasType("date") { // A date can exceed the range of a timestamp.
		value = fmt.Sprintf("CASE WHEN %[1]s > '9999-12-31' THEN 'infinity' ELSE %[1]s::date END", value)
	}
	// RFC 3339 has no infinity, and no year before 1 or after 9999. greatest and least ignore a null.
	return fmt.Sprintf(`CASE WHEN %[1]s IS NOT NULL THEN (to_json(least(greatest(%[1]s::timestamp, '0001-01-01'), `+
		`'9999-12-31 23:59:59.999999')) #>> '{}') || 'Z' END`, value)
}

// formatJSON returns the expression of the member's value.
func (f field) formatJSON() string {
	name := "t." + f.column.quoteName()
	if f.fieldType == 0 {
		return fmt.Sprintf("to_json(%s)", name)
	}
	elements := f.formatElements()
	if elements == "" {
		return fmt.Sprintf("to_json(%s)", f.formatOutput(name))
	}
	array := fmt.Sprintf("to_json(ARRAY(SELECT %s FROM %s))", f.formatOutput("element"), elements)
	if f.isJSON() {
		return fmt.Sprintf("CASE WHEN jsonb_typeof(%s) IN ('array', 'object') THEN %[2]s ELSE %[2]s -> 0 END", f.formatJSONB(), array)
	}
	return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN %s END", name, array)
}

// formatAny returns a condition that holds if formatTest holds for the value of the field, or for any element.
func (f field) formatAny(formatTest func(value string) string) string {
	if elements := f.formatElements(); elements != "" {
		return fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s)", elements, formatTest(f.formatCast("element")))
	}
	return "(" + formatTest(f.formatCast("t."+f.column.quoteName())) + ")"
}
