package mysql

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

var null = []byte("null")

// convertValue returns the JSON of a member whose column has the text value. It lists in builder what cannot be read.
func (f field) convertValue(value []byte, builder *store.RowBuilder) []byte {
	if value == nil {
		return null
	}
	if f.hasExactFloat {
		value = selectFloatText(value)
	}
	isJSON := f.mayHoldJSON() && json.Valid(value)
	if isJSON && f.FieldType == 0 {
		return slices.Clone(value)
	}
	elements, isArray := [][]byte{value}, f.hasType("set")
	switch {
	case isJSON:
		elements, isArray = listScalars(value)
	case f.hasBooleanWord:
		elements, isArray = append(elements, strconv.AppendBool(nil, string(value) != "0")), true
	case isArray:
		elements = bytes.FieldsFunc(value, func(character rune) bool { return character == ',' })
	}
	var unreadable [][]byte
	for index, element := range elements {
		if elements[index] = f.convertElement(element, builder); elements[index] == nil {
			elements[index], unreadable = null, append(unreadable, record.AppendString(nil, string(element)))
		}
	}
	if unreadable != nil {
		builder.AddUnparsedValue(f.Name, formatArray(unreadable))
		builder.AddUnreadableValue(f.Name, f.FieldType, unreadable[0])
	}
	switch {
	case isArray:
		return formatArray(elements)
	case len(elements) == 0:
		return null
	default:
		return elements[0]
	}
}

func formatArray(elements [][]byte) []byte {
	return slices.Concat([]byte("["), bytes.Join(elements, []byte(",")), []byte("]"))
}

// jsonTokenPattern matches a string with the colon that makes it a name, or another scalar.
var jsonTokenPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"(?:\s*:)?|[^\s"\[\]{},]+`)

// listScalars returns the texts of the strings, numbers and booleans at any depth of a valid JSON value.
func listScalars(value []byte) (scalars [][]byte, isComposite bool) {
	for _, token := range jsonTokenPattern.FindAll(value, -1) {
		switch last := len(token) - 1; {
		case token[last] == '"':
			scalars = append(scalars, record.AppendUnescaped([]byte{}, token[1:last]))
		case token[last] != ':' && !bytes.Equal(token, null):
			scalars = append(scalars, token)
		}
	}
	first := bytes.TrimSpace(value)[0]
	return scalars, first == '[' || first == '{'
}

// numberPattern captures the sign and the digits of a number, without a plus or leading zeros.
var numberPattern = regexp.MustCompile(`^\s*(?:\+|(-))?0*((?:0|[1-9][0-9]*)(?:\.[0-9]+)?(?:[eE][-+]?[0-9]+)?)\s*$`)

// convertElement returns nil if text is not of the field's type.
func (f field) convertElement(text []byte, builder *store.RowBuilder) []byte {
	isNumeric := f.isExactNumber() || f.hasType("float", "double", "bit")
	switch {
	case f.isTemporal() && (f.FieldType == query.Time || f.FieldType == 0):
		shown, isValid := convertTimeKey(parseTimeKey(text))
		if !isValid && f.FieldType != 0 {
			builder.AddUnsearchablePart(f.Name, string(text)+" is not a date")
		}
		return formatTime(shown)
	case (f.FieldType == query.Time || f.FieldType == query.Number) && len(bytes.TrimSpace(text)) == 0:
		return null
	case f.FieldType == query.Time:
		return parseTime(text)
	case f.FieldType == query.Number || (f.FieldType == 0 && isNumeric):
		if groups := numberPattern.FindSubmatch(text); groups != nil {
			return slices.Concat(groups[1], groups[2])
		}
		return nil
	default:
		return f.convertText(text, builder)
	}
}

func formatTime(value time.Time) []byte {
	return record.AppendString(nil, value.Format(time.RFC3339Nano))
}

func parseTime(text []byte) []byte {
	switch parsed, isSet, err := record.ParseTimeValue(text); {
	case err != nil:
		return nil
	case !isSet:
		return null
	default:
		return formatTime(parsed)
	}
}

func (f field) convertText(text []byte, builder *store.RowBuilder) []byte {
	cause := "some bytes are not UTF-8"
	isValid := utf8.Valid(text)
	if !isValid && f.isBinary() {
		cause, text = "binary data is not decoded; convert it to text in a view", hex.AppendEncode(nil, text)
	}
	if !isValid && (f.FieldType == query.Text || (f.FieldType == query.Keyword && !f.isBinary())) {
		builder.AddUnsearchablePart(f.Name, cause)
	}
	return record.AppendString(nil, string(text))
}
