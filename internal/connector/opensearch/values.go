package opensearch

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// addMember adds the values of member in current to the row, and lists those that no query can match.
func (r *hitReader) addMember(member member, current *hit) {
	values := appendValuesAtPath(nil, current.Source, member.path)
	if r.connector.options.SourceFiltering {
		normalizeValues(values)
	}
	if constant := r.mapping.constants[[2]string{current.Index, member.path}]; constant != nil {
		values = []json.RawMessage{constant}
	}
	stored := joinValues(values)
	if date := r.mapping.getDate(member); date != nil {
		values = current.listTimes(member.path)
		isUnparsed := slices.Contains(current.Ignored, member.path) || current.Fields[member.path] == nil
		// The cluster indexes a null as the mapping's null_value. Only the time by which it sorts must show that.
		if member.name != source.TimeField {
			values = removeNullValues(values, stored, r.mapping.nullValues[[2]string{current.Index, member.path}])
		} else if r.suppliesSortKey && date.nestedPath != "" {
			var hasRemovedTime bool
			values, hasRemovedTime = date.alignTimes(values, r.lastKey.Time)
			isUnparsed = isUnparsed || hasRemovedTime
		}
		// The cluster has not parsed a value that ignore_malformed dropped, or one in an index that does not map the path.
		if (len(values) == 0 || isUnparsed) && !isBlank(stored) {
			r.builder.AddUnreadableValue(member.name, member.fieldType, stored)
			r.builder.AddUnparsedValue(member.name, stored)
		}
	} else {
		if computed := current.Fields[member.path]; computed != nil && r.mapping.computedPaths[member.path] {
			values, stored = computed, joinValues(computed)
		}
		if unreadable := findUnreadableValue(member.fieldType, stored); unreadable != nil {
			r.builder.AddUnreadableValue(member.name, member.fieldType, unreadable)
		}
	}
	if len(values) > 0 {
		r.builder.AddMember(member.name, joinValues(values))
	}
}

// listTimes returns the values of the date at path, as the cluster has parsed them.
func (h *hit) listTimes(path string) []json.RawMessage {
	values := slices.Clone(h.Fields[path])
	if values == nil {
		for _, nested := range h.InnerHits[path].Hits.Hits {
			values = append(values, nested.Fields[path]...)
		}
	}
	for index, value := range values {
		values[index] = clampTime(value)
	}
	return values
}

// stringOrNullPattern finds the nulls of a JSON text, and the strings, which may contain that word.
var stringOrNullPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|null`)

// removeNullValues removes nullValue from times once for each null in stored. It returns nil if that time is not among them, as in a custom date format.
func removeNullValues(times []json.RawMessage, stored []byte, nullValue json.RawMessage) []json.RawMessage {
	if onlyNullsPattern.Match(stored) {
		return nil
	}
	if nullValue == nil {
		return times
	}
	nullTime, isParsed, _ := record.ParseTimeValue(bytes.Trim(nullValue, `"`))
	for _, element := range stringOrNullPattern.FindAll(stored, -1) {
		if element[0] == '"' {
			continue
		}
		index := slices.IndexFunc(times, func(value json.RawMessage) bool {
			parsed, _ := record.ParseTime(bytes.Trim(value, `"`))
			return isParsed && parsed.Equal(nullTime)
		})
		if index < 0 {
			return nil
		}
		times = slices.Delete(times, index, index+1)
	}
	return times
}

func isBlank(value []byte) bool {
	return len(bytes.Trim(value, `[]", `)) == 0 || onlyNullsPattern.Match(value)
}

var onlyNullsPattern = regexp.MustCompile(`^([\[\],\s]*null)+[\[\],\s]*$`)

var numberPattern = regexp.MustCompile(`^[+-]?[0-9]+(\.[0-9]+)?([eE][+-]?[0-9]+)?$`)

// findUnreadableValue returns a part of value that the engine does not read as fieldType, or nil.
func findUnreadableValue(fieldType query.FieldType, value []byte) []byte {
	if fieldType == 0 || isBlank(value) {
		return nil
	}
	if hasObject(value) {
		return value
	}
	for scalar := range record.IterateScalars(value) {
		text, isReadable := bytes.Trim(scalar, `"`), true
		switch fieldType {
		case query.Time:
			_, isReadable = record.ParseTime(text)
		case query.Number:
			isReadable = numberPattern.Match(text)
		}
		if !isReadable && !isBlank(scalar) {
			return scalar
		}
	}
	return nil
}

// hasObject is true if value is an object, or an array with one.
func hasObject(value []byte) bool {
	var elements []json.RawMessage
	if value[0] != '[' || !bytes.ContainsRune(value, '{') || json.Unmarshal(value, &elements) != nil {
		return value[0] == '{'
	}
	return slices.ContainsFunc(elements, func(element json.RawMessage) bool { return hasObject(element) })
}

// appendValuesAtPath appends the values at a dotted path. A document may spell the path as nested objects, as names
// that contain dots, or through arrays of objects.
func appendValuesAtPath(values []json.RawMessage, members map[string]json.RawMessage, path string) []json.RawMessage {
	if value, ok := members[path]; ok {
		values = append(values, value)
	}
	for index, character := range path {
		if child, ok := members[path[:index]]; ok && character == '.' {
			values = appendValuesBelow(values, child, path[index+1:])
		}
	}
	return values
}

func appendValuesBelow(values []json.RawMessage, parent json.RawMessage, path string) []json.RawMessage {
	var members map[string]json.RawMessage
	if json.Unmarshal(parent, &members) == nil {
		return appendValuesAtPath(values, members, path)
	}
	var elements []json.RawMessage
	if json.Unmarshal(parent, &elements) == nil {
		for _, element := range elements {
			values = appendValuesBelow(values, element, path)
		}
	}
	return values
}

// joinValues returns one value unchanged, and several as an array. It returns nil for none.
func joinValues(values []json.RawMessage) []byte {
	switch len(values) {
	case 0:
		return nil
	case 1:
		return values[0]
	}
	var array bytes.Buffer
	for _, value := range values {
		array.WriteByte(',')
		array.Write(value)
	}
	array.WriteByte(']')
	array.Bytes()[0] = '['
	return array.Bytes()
}
