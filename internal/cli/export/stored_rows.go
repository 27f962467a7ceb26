package export

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"
	"math"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
)

// storedRow is a row that was read back from the output. text and getField are valid until the next row is read.
type storedRow struct {
	api.RecordReference
	mayRepeat bool
	// getField returns the JSON text of a field, or nil.
	getField func(name string) []byte
	// text is the row's bytes in the output, with its line ending. It starts at byteOffset.
	text       []byte
	byteOffset int64
}

// storedRowDecoder reads one format of the output.
type storedRowDecoder interface {
	// findEnd returns the length of the first row in data, or 0 if it is not whole.
	findEnd(data []byte) int
	// decode returns nil for a header.
	decode(text []byte) (*storedRow, error)
}

func iterateStoredRows(output io.Reader, manifest *Manifest) iter.Seq2[*storedRow, error] {
	var decoder storedRowDecoder = new(jsonLineDecoder)
	if manifest.Format == formatCSV {
		decoder = &csvDecoder{escapesInnerFormulas: manifest.EscapesInnerFormulas}
	}
	return func(yield func(*storedRow, error) bool) {
		scanner := bufio.NewScanner(output)
		scanner.Buffer(make([]byte, fileBufferBytes), math.MaxInt)
		scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
			if length := decoder.findEnd(data); length > 0 {
				return length, data[:length], nil
			}
			if isAtEnd && len(data) > 0 {
				return 0, nil, io.ErrUnexpectedEOF
			}
			return 0, nil, nil
		})
		var byteOffset int64
		var err error
		for ; scanner.Scan(); byteOffset += int64(len(scanner.Bytes())) {
			var row *storedRow
			row, err = decoder.decode(scanner.Bytes())
			if err != nil {
				break
			}
			if row != nil {
				row.text, row.byteOffset = scanner.Bytes(), byteOffset
				if !yield(row, nil) {
					return
				}
			}
		}
		if err := cmp.Or(err, scanner.Err()); err != nil {
			yield(nil, fmt.Errorf("read the output at byte %d: %w", byteOffset, err))
		}
	}
}

// csvDecoder reads what csvEncoder wrote. encoding/csv would turn CRLF in an id into LF, and gives no row's bytes.
type csvDecoder struct {
	escapesInnerFormulas bool
	indexByColumn        map[string]int
	// cells holds the last row, with the quotes of each text cell.
	cells  [][]byte
	others record.Record
}

// findUnquoted returns the index of the first separator in data that is outside quotes, or -1.
func findUnquoted(data []byte, separator byte) int {
	for start, quoteCount := 0, 0; ; {
		length := bytes.IndexByte(data[start:], separator)
		if length < 0 {
			return -1
		}
		quoteCount += bytes.Count(data[start:start+length], []byte{'"'})
		if quoteCount%2 == 0 {
			return start + length
		}
		start += length + 1
	}
}

func (*csvDecoder) findEnd(data []byte) int { return findUnquoted(data, '\n') + 1 }

func (d *csvDecoder) decode(text []byte) (*storedRow, error) {
	d.cells, text = d.cells[:0], bytes.TrimSuffix(text, []byte("\r\n"))
	for end := findUnquoted(text, ','); end >= 0; end = findUnquoted(text, ',') {
		d.cells = append(d.cells, text[:end])
		text = text[end+1:]
	}
	d.cells = append(d.cells, text)
	if d.indexByColumn == nil {
		d.indexByColumn = map[string]int{}
		for index, cell := range d.cells {
			d.indexByColumn[d.decodeCell(cell)] = index
		}
		return nil, nil //nolint:nilnil // storedRowDecoder defines this result.
	}
	if len(d.cells) < max(len(d.indexByColumn), 3) {
		return nil, fmt.Errorf("the row has %d cells, and the header %d", len(d.cells), len(d.indexByColumn))
	}
	if _, err := d.others.ParseFields([]byte(cmp.Or(d.decodeCell(text), "{}"))); err != nil {
		return nil, err
	}
	return &storedRow{
		RecordReference: api.RecordReference{Source: d.decodeCell(d.cells[0]), ID: d.decodeCell(d.cells[1])},
		mayRepeat:       string(d.getField(mayRepeatColumn)) == "true", getField: d.getField,
	}, nil
}

func (d *csvDecoder) getField(name string) []byte {
	index, hasColumn := d.indexByColumn[name]
	switch {
	case !hasColumn || len(d.cells[index]) == 0:
		return d.others.GetValue(name)
	case d.cells[index][0] != '"':
		return d.cells[index]
	}
	text := d.decodeCell(d.cells[index])
	if length, err := record.SkipValue([]byte(text)); err == nil && length == len(text) && text[0] == '[' {
		return []byte(text)
	}
	return record.AppendString(nil, text)
}

// decodeCell reverses appendTextCell.
func (d *csvDecoder) decodeCell(cell []byte) string {
	if len(cell) < 2 || cell[0] != '"' {
		return string(cell)
	}
	text := strings.TrimPrefix(strings.ReplaceAll(string(cell[1:len(cell)-1]), `""`, `"`), "'")
	if d.escapesInnerFormulas {
		return unescapeInnerFormulas(text)
	}
	return text
}
