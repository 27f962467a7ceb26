// Package record parses and validates a source row, a JSON object, in one pass.
//
// The grammar is that of RFC 8259. Two cases that the RFC leaves open are accepted, because refusing a row would
// block its source on every retry: of members with the same name the last one counts, and a byte that is not
// valid UTF-8 is read, and written, as U+FFFD.
package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// MaxDepth is the greatest number of nested objects and arrays, the row itself included.
const MaxDepth = 200

// The errors of this package. None of them holds row content.
var (
	// ErrIncomplete means that the data ends inside a value that is valid so far.
	ErrIncomplete  = errors.New("JSON value is incomplete")
	ErrSyntax      = errors.New("JSON syntax is invalid")
	ErrTooDeep     = fmt.Errorf("JSON nesting exceeds %d levels", MaxDepth)
	ErrNotObject   = errors.New("row is not a JSON object")
	ErrMissingID   = errors.New(`row has no member "id" of type string`)
	ErrInvalidTime = errors.New(`member "time" is not an RFC 3339 timestamp such as 2024-03-01T08:00:00Z`)
)

// Member is one top-level member of a row.
type Member struct {
	// Name is the member's name without quotes or escapes.
	Name []byte
	// Value is the member's JSON text, unchanged.
	Value []byte
}

// Record is a parsed row. Its slices point into the parsed input, and parsing again reuses its storage.
type Record struct {
	// JSON is the whole object.
	JSON []byte
	// ID is the value of the member "id", without quotes or escapes.
	ID []byte
	// Members lists the other members in their original order.
	Members []Member

	// unescaped backs the names and the ID that contain escapes.
	unescaped []byte
}

// Parse validates the object at the start of data, after optional white space, and returns the index that follows
// it. It does not allocate once the Record has held a row of the same shape. After an error the Record's
// contents are unspecified.
func (r *Record) Parse(data []byte) (length int, err error) {
	length, err = r.ParseFields(data)
	if err == nil && r.ID == nil {
		return 0, ErrMissingID
	}
	return length, err
}

// ParseFields is Parse for an object that need not have an id, such as the output of AppendFields.
func (r *Record) ParseFields(data []byte) (length int, err error) {
	start := skipSpace(data, 0)
	if start == len(data) {
		return 0, ErrIncomplete
	}
	if data[start] != '{' {
		return 0, ErrNotObject
	}
	r.ID = nil
	r.Members = r.Members[:0]
	r.unescaped = r.unescaped[:0]
	end := r.scanMembers(data, start)
	if end < 0 {
		return 0, convertFailure(end)
	}
	r.JSON = data[start:end]
	return end, nil
}

// scanMembers scans the object that opens at data[index] and stores its members.
func (r *Record) scanMembers(data []byte, index int) int {
	index = skipSpace(data, index+1)
	if index < len(data) && data[index] == '}' {
		return index + 1
	}
	for {
		var name []byte
		// The first case is the second without escapes or white space, which is what nearly all sources send.
		end := skipPlainName(data, index+1)
		valueStart := end + len(`":`)
		if valueStart < len(data) && data[index] == '"' && string(data[end:valueStart]) == `":` {
			name = data[index+1 : end]
			valueStart = skipSpace(data, valueStart)
		} else {
			end, valueStart = scanName(data, index)
			if valueStart < 0 {
				return valueStart
			}
			name = r.unescape(data[index+1 : end-1])
		}
		// Most values are strings whose end the first search finds.
		var valueEnd int
		if valueStart < len(data) && data[valueStart] == '"' {
			valueEnd = simd.SkipText(data, valueStart+1)
			if valueEnd < len(data) && data[valueEnd] == '"' {
				valueEnd++
			} else {
				valueEnd = scanStringFrom(data, valueEnd)
			}
		} else {
			valueEnd = scanValue(data, valueStart, 1)
		}
		if valueEnd < 0 {
			return valueEnd
		}
		if string(name) == "id" {
			r.setID(data[valueStart:valueEnd])
		} else {
			// Appending a composite literal would copy it through the stack, which stalls store forwarding.
			r.Members = append(r.Members, Member{})
			member := &r.Members[len(r.Members)-1]
			member.Name = name
			member.Value = data[valueStart:valueEnd]
		}
		if valueEnd < len(data) && data[valueEnd] == ',' {
			index = skipSpace(data, valueEnd+1)
			continue
		}
		index = skipSpace(data, valueEnd)
		if index < len(data) && data[index] == '}' {
			return index + 1
		}
		index = scanSeparator(data, index, ',')
		if index < 0 {
			return index
		}
	}
}

func (r *Record) setID(value []byte) {
	if value[0] != '"' {
		r.ID = nil
		return
	}
	r.ID = r.unescape(value[1 : len(value)-1])
}

func (r *Record) unescape(content []byte) []byte {
	if bytes.IndexByte(content, '\\') < 0 {
		return content
	}
	start := len(r.unescaped)
	r.unescaped = AppendUnescaped(r.unescaped, content)
	return r.unescaped[start:]
}

// GetValue returns the JSON text of the last member called name, or nil if there is none. The id is not a member.
func (r *Record) GetValue(name string) []byte {
	for index := len(r.Members) - 1; index >= 0; index-- {
		if member := &r.Members[index]; string(member.Name) == name {
			return member.Value
		}
	}
	return nil
}

// SetMember appends a member, and removes those with the same name from Members. It writes to the storage of JSON,
// so the caller must own that. value is valid JSON text, and the row has an id.
func (r *Record) SetMember(name, value []byte) {
	r.Members = slices.DeleteFunc(r.Members, func(member Member) bool { return bytes.Equal(member.Name, name) })
	r.Members = append(r.Members, Member{Name: name, Value: value})
	r.JSON = AppendString(append(r.JSON[:len(r.JSON)-1], ','), string(name))
	r.JSON = append(append(append(r.JSON, ':'), value...), '}')
}

// DropReplacedMembers follows Parse of the JSON of a Record that had memberCount Members. It removes the members that
// SetMember had replaced, which remain in that JSON.
func (r *Record) DropReplacedMembers(memberCount int) {
	for keptCount := 1; len(r.Members) > max(memberCount, keptCount); keptCount++ {
		index := len(r.Members) - keptCount
		name := r.Members[index].Name
		earlier := slices.DeleteFunc(r.Members[:index], func(member Member) bool { return bytes.Equal(member.Name, name) })
		r.Members = slices.Delete(r.Members, len(earlier), index)
	}
}

// GetTime returns the member "time" in UTC, as ParseTimeValue reads it, or the earliest readable element of an array.
// ok is false if the row has no time.
func (r *Record) GetTime() (t time.Time, ok bool, err error) {
	value := r.GetValue("time")
	if value == nil || value[0] == 'n' {
		return time.Time{}, false, nil
	}
	if value[0] != '[' {
		return parseTimeJSON(value)
	}
	for element := range IterateScalars(value) {
		if parsed, isTime, _ := parseTimeJSON(element); isTime && (!ok || parsed.Before(t)) {
			t = parsed
			ok = true
		}
	}
	return t, ok, nil
}

func parseTimeJSON(value []byte) (t time.Time, ok bool, err error) {
	if value[0] != '"' {
		return ParseTimeValue(value)
	}
	content := value[1 : len(value)-1]
	// A scan reads the time of every row, and nearly all are in this form, which has no escapes.
	if parsed, isRFC3339 := ParseRFC3339(content); isRFC3339 {
		return parsed, true, nil
	}
	var storage [64]byte
	return ParseTimeValue(AppendUnescaped(storage[:0], content))
}

// AppendFields appends the row without its id as a JSON object: on one line, in valid UTF-8, values unchanged.
func (r *Record) AppendFields(buffer []byte) []byte {
	// Nearly every row needs no repair, and one test of the result is several times faster than one of each member.
	if copied := r.appendMembers(buffer, appendPlainName, appendJoinedLines); utf8.Valid(copied[len(buffer):]) {
		return copied
	}
	return r.appendMembers(buffer, appendName, appendRepairedValue)
}

func (r *Record) appendMembers(buffer []byte, appendName, appendValue func(buffer, text []byte) []byte) []byte {
	buffer = append(buffer, '{')
	for index := range r.Members {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		member := &r.Members[index]
		buffer = appendValue(append(appendName(buffer, member.Name), ':'), member.Value)
	}
	return append(buffer, '}')
}

func appendName(buffer, name []byte) []byte { return AppendString(buffer, string(name)) }

// appendPlainName is appendName for a name that is valid UTF-8.
func appendPlainName(buffer, name []byte) []byte {
	if skipPlainName(name, 0) < len(name) {
		return appendName(buffer, name)
	}
	return append(append(append(buffer, '"'), name...), '"')
}

// appendJoinedLines is appendRepairedValue for a value that is valid UTF-8.
func appendJoinedLines(buffer, value []byte) []byte {
	isContainer := value[0] == '{' || value[0] == '['
	if isContainer && (bytes.IndexByte(value, '\n') >= 0 || bytes.IndexByte(value, '\r') >= 0) {
		return appendRepairedValue(buffer, value)
	}
	return append(buffer, value...)
}

// appendRepairedValue appends JSON text as valid UTF-8 and without its line breaks, which can only be white space between tokens.
func appendRepairedValue(buffer, value []byte) []byte {
	for _, character := range string(value) {
		if character != '\n' && character != '\r' {
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return buffer
}
