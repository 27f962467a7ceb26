// Package recordfile reads the JSON Lines files that a simulated source can serve.
package recordfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/record"
)

// Row is one line of a file, in the row format of the native protocol.
type Row struct {
	record.Record
	// Time is the member "time", if HasTime.
	Time    time.Time
	HasTime bool
}

// Read returns the rows of a file in order. It accepts a byte order mark, CRLF and blank lines. A numeric id becomes
// a string, and a row without an id gets its line number. Errors name the file and the line.
func Read(path string) ([]Row, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) {
		return nil, fmt.Errorf("%s: the file is UTF-16; save it as UTF-8", path)
	}
	var rows []Row
	lineNumbersByID := map[string]int{}
	namesByLowerCase := map[string]string{}
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		// Concatenated files have a byte order mark at the start of each part.
		line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		var row Row
		if err := row.parseLine(line, lineNumber); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		if firstLineNumber, ok := lineNumbersByID[string(row.ID)]; ok {
			return nil, fmt.Errorf("%s:%d: the id equals the id of line %d", path, lineNumber, firstLineNumber)
		}
		for _, member := range row.Members {
			name := string(member.Name)
			if other, isKnown := namesByLowerCase[strings.ToLower(name)]; isKnown && other != name {
				return nil, fmt.Errorf("%s:%d: the members %q and %q differ only in letter case, which a query ignores", path, lineNumber, name, other)
			}
			namesByLowerCase[strings.ToLower(name)] = name
		}
		lineNumbersByID[string(row.ID)] = lineNumber
		rows = append(rows, row)
	}
	return rows, nil
}

func (r *Row) parseLine(line []byte, lineNumber int) error {
	if !utf8.Valid(line) {
		return errors.New("the line is not UTF-8; save the file as UTF-8")
	}
	length, err := r.Parse(line)
	if errors.Is(err, record.ErrMissingID) {
		line, err = replaceID(line, lineNumber)
		if err != nil {
			return err
		}
		length, err = r.Parse(line)
	}
	if err != nil {
		return fmt.Errorf("expected one JSON object a line: %w", err)
	}
	if length < len(line) {
		return fmt.Errorf("expected one JSON object a line: text follows the object at byte %d", length+1)
	}
	if len(r.ID) == 0 {
		return errors.New(`member "id" is empty`)
	}
	r.Time, r.HasTime, err = r.GetTime()
	return err
}

// replaceID returns the object in line with a string id. It sorts the members, and keeps their values.
func replaceID(line []byte, lineNumber int) ([]byte, error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(line, &members); err != nil {
		return nil, fmt.Errorf("expected one JSON object a line: %w", err)
	}
	id := json.Number(strconv.Itoa(lineNumber))
	if value, ok := members["id"]; ok && json.Unmarshal(value, &id) != nil {
		return nil, errors.New(`member "id" is neither a string nor a number`)
	}
	members["id"] = record.AppendString(nil, id.String())
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(members)
	return bytes.TrimSpace(buffer.Bytes()), err
}
