package recordfile

import (
	"bytes"
	"maps"
	"regexp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/record"
)

// The field types of the engine's configuration.
const (
	typeKeyword = "keyword"
	typeText    = "text"
	typeNumber  = "number"
	typeTime    = "time"
)

var (
	fieldNamePattern = regexp.MustCompile(`^[\pL_][\pL\pM\p{Nd}_]*$`)
	// numberPattern accepts a quoted amount. A leading zero or plus sign marks a code, such as a postal code or a telephone number.
	numberPattern = regexp.MustCompile(`^ *-?\p{Sc}?(0|[1-9]\d*|[1-9]\d{0,2}(,\d{3})+)(\.\d+)? *$`)
	// placeholderPattern accepts the ways in which exports write a missing value.
	placeholderPattern = regexp.MustCompile(`^(?i) *(#?n/?a|n\.a\.|nan|null|nil|none|unknown|tbd|[-–—?]*|0000-00-00.*) *$`)
	// proseFields are text even if every value is one word.
	proseFields = []string{"body", "content", "description", "subject", "text", "title"}
)

// FieldTypes holds, by the name of a member, what its values look like.
type FieldTypes map[string]*valueCounts

// valueCounts counts the scalars of one member. Placeholders of a missing value, such as n/a, count as nothing.
type valueCounts struct {
	numberCount, timeCount, otherCount int
	hasSpace, hasMarkup                bool
}

// AddRows counts the values of rows, and returns the sorted names of their searchable members.
// A member is searchable if a query can name it and it has a scalar value.
func (t FieldTypes) AddRows(rows []Row) []string {
	isSearchable := map[string]bool{}
	for index := range rows {
		for _, member := range rows[index].Members {
			name := string(member.Name)
			if !isSearchable[name] && !fieldNamePattern.MatchString(name) {
				continue
			}
			for value := range record.IterateScalars(member.Value) {
				isSearchable[name] = true
				if t[name] == nil {
					t[name] = &valueCounts{}
				}
				t[name].addValue(value)
			}
		}
	}
	return slices.Sorted(maps.Keys(isSearchable))
}

func (c *valueCounts) addValue(value []byte) {
	text := bytes.Trim(value, `"`)
	_, isTime := record.ParseTime(text)
	switch {
	case value[0] == 't' || value[0] == 'f':
		c.otherCount++
	case value[0] != '"' || numberPattern.Match(text):
		c.numberCount++
	case isTime:
		c.timeCount++
	case !placeholderPattern.Match(text):
		c.otherCount++
	}
	if !c.hasMarkup && markup.MayOccurInJSON(value) {
		_, _, c.hasMarkup = markup.Read(record.FormatValue(value))
	}
	c.hasSpace = c.hasSpace || bytes.IndexByte(text, ' ') >= 0
}

// HasMarkup reports whether a value of the member name, which AddRows has returned, has HTML or wiki markup.
func (t FieldTypes) HasMarkup(name string) bool { return t[name].hasMarkup }

// InferTypes returns the field type of each of names: number or time if most of its values are one, else text if a value contains a
// space, else keyword. The engine lists a value that does not suit its field, and keeps the row in the results of a comparison.
func (t FieldTypes) InferTypes(names []string) map[string]string {
	typeByName := map[string]string{}
	for _, name := range names {
		switch counts := t[name]; {
		case slices.Contains(proseFields, name):
			typeByName[name] = typeText
		case counts.timeCount > counts.numberCount+counts.otherCount:
			typeByName[name] = typeTime
		case counts.numberCount > counts.timeCount+counts.otherCount:
			typeByName[name] = typeNumber
		case counts.hasSpace:
			typeByName[name] = typeText
		default:
			typeByName[name] = typeKeyword
		}
	}
	return typeByName
}
