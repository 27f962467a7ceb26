package postgres

import (
	"fmt"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
)

// A failed cast fails the whole statement, and PostgreSQL before 16 cannot try one. So text is cast only if it matches
// one of the expressions here, each of which accepts only what the cast accepts.

const numberExpression = `[+-]?(([0-9]{1,255}(\.[0-9]{0,255})?|\.[0-9]{1,255})(e[+-]?[0-9]{1,3})?|infinity)|nan`

var (
	// timeExpressionByDayFirst is keyed by locale.isDayFirst.
	timeExpressionByDayFirst = map[bool]string{false: buildTimeExpression(`|M-D-Y|M/D/Y|M\.D\.Y`), true: buildTimeExpression(`|D-M-Y|D/M/Y|D\.M\.Y`)}
	yearFirstTimeExpression  = buildTimeExpression("")
)

// buildTimeExpression accepts localLayout, a list of further alternatives, beside the layouts of every DateStyle.
func buildTimeExpression(localLayout string) string {
	const (
		anyYear  = `(?!0000)[0-9]{4}`
		leapYear = `[0-9]{2}(0[48]|[2468][048]|[13579][26])|(0[48]|[2468][048]|[13579][26])00`
		february = `feb(ruary)?`
		minutes  = `:[0-5][0-9](:[0-5][0-9](\.[0-9]{1,12})?)?`
		clock    = `([01]?[0-9]|2[0-3])` + minutes
		zone     = `( ?(z|utc|gmt|[ecmp][sd]t|ces?t|[+-](0[0-9]|1[0-5])(:?[0-5][0-9])?))?`
	)
	// In each, a 0? is a leading zero.
	calendar := []struct{ year, month, monthName, day string }{
		{anyYear, `0?[13578]|1[02]`, `jan(uary)?|mar(ch)?|may|july?|aug(ust)?|oct(ober)?|dec(ember)?`, `0?[1-9]|[12][0-9]|3[01]`},
		{anyYear, `0?[469]|11`, `apr(il)?|june?|sep(t|tember)?|nov(ember)?`, `0?[1-9]|[12][0-9]|30`},
		{anyYear, `0?2`, february, `0?[1-9]|1[0-9]|2[0-8]`},
		{leapYear, `0?2`, february, `29`},
	}
	clockAndZone := `(` + clock + zone + `|(0?[1-9]|1[0-2])` + minutes + ` ?[ap]m((?= )` + zone + `)?)`
	var isoDates, otherDates []string
	for _, dates := range calendar {
		replacer := strings.NewReplacer("Y", "("+dates.year+")", "M", "("+dates.month+")", "N", "("+dates.monthName+")", "D", "("+dates.day+")")
		isoDates = append(isoDates, replacer.Replace(`Y-M-D`), strings.ReplaceAll(replacer.Replace(`YMD`), "0?", "0"))
		otherDates = append(otherDates, replacer.Replace(`Y/M/D|D-N-Y|((mon|tue|wed|thu|fri|sat|sun),? )?(D N Y|N D,? Y)`+localLayout))
	}
	return fmt.Sprintf(`((%s)([ t]%[3]s)?|(%[2]s)( %[3]s)?|-?infinity)`,
		strings.Join(isoDates, "|"), strings.Join(otherDates, "|"), clockAndZone)
}

// isParsed is true for a number or a time that the column holds as another type.
func (f field) isParsed() bool {
	isNumeric := f.column.isInteger() || f.column.hasType("numeric", "money", "float4", "float8")
	return (f.fieldType == query.Time && !f.column.isTemporal()) || (f.fieldType == query.Number && !isNumeric)
}

// formatValidity returns the condition under which one value of a parsed field can be cast.
func (f field) formatValidity(value string) string {
	expression := numberExpression
	if f.fieldType == query.Time {
		expression = timeExpressionByDayFirst[f.locale.isDayFirst]
		if f.locale.isYearFirst {
			expression = yearFirstTimeExpression
		}
	}
	return fmt.Sprintf(`%s::text COLLATE "C" ~* $re$^\s*(%s)\s*$$re$`, value, expression)
}

// formatUnreadableValue returns, as a JSON array, the values of the field that are neither blank nor valid, or null.
// A long one is cut, and marked so that it cannot be taken for another value.
func (f field) formatUnreadableValue() string {
	if !f.isParsed() {
		return "NULL"
	}
	value, from := "t."+f.column.quoteName(), ""
	if elements := f.formatElements(); elements != "" {
		value = "element"
		from = " FROM " + elements
	}
	return fmt.Sprintf(`to_json(nullif(ARRAY(SELECT left(%[1]s::text, 200) || CASE WHEN length(%[1]s::text) > 200 THEN '...' ELSE '' END%s `+
		`WHERE btrim(%[1]s::text) <> '' AND NOT %[3]s), '{}'))`,
		value, from, f.formatValidity(value))
}

// The type json keeps its input as text, and accepts what jsonb does not.
const (
	// unconvertibleEscapes matches the escape of U+0000 and those of unpaired surrogates.
	unconvertibleEscapes = `\\u0000|\\ud[89ab]..(?!\\ud[c-f])|(?<!\\ud[89ab]..)\\ud[c-f]..`
	// stringsAndHugeNumbers captures the content of a string, or a number beyond the range of the type numeric.
	stringsAndHugeNumbers = `"((?:[^"\\]|\\.)*)"|(-?[0-9.]+[eE][+-]?[0-9]{5,})`
)

// formatJSONB converts the column to jsonb. It replaces an unconvertible escape with a character that separates words
// too, and quotes a huge number.
func (f field) formatJSONB() string {
	name := "t." + f.column.quoteName()
	if f.column.IsArray {
		name = fmt.Sprintf("to_%s(%s)", f.column.TypeName, name)
	}
	if f.column.hasType("jsonb") {
		return name
	}
	// Once no backslash is escaped by another, each one starts an escape.
	repaired := fmt.Sprintf(`regexp_replace(replace(%s::text, $re$\\$re$, $re$\u005c$re$), $re$%s$re$, $re$\\ufffd$re$, 'gi')`,
		name, unconvertibleEscapes)
	repairedEscapes := `\\u(0000|d[89a-f])`
	if f.masksEscapes() {
		repaired, repairedEscapes = maskEscapes(repaired), `\\u`
	}
	repaired = fmt.Sprintf(`regexp_replace(%s, $re$%s$re$, $re$"\1\2"$re$, 'g')`, repaired, stringsAndHugeNumbers)
	return fmt.Sprintf(`CASE WHEN %[1]s::text ~* $re$%[3]s|[0-9]e[+-]?[0-9]{5}$re$ THEN %[2]s::jsonb ELSE %[1]s::jsonb END`, name, repaired, repairedEscapes)
}
