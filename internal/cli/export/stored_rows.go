package export

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/record"
)

// storedRow is a row that was read back from the output. Its fields and text are valid until the next row is read.
type storedRow struct {
	api.RecordReference
	mayRepeat bool
	// getField returns the JSON text of a field, or nil.
	getField func(name string) []byte
	fields   ledger.Fields
	// fieldsText is the JSON object of the fields. A row of a CSV lacks it.
	fieldsText []byte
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

type storedRows = iter.Seq2[*storedRow, error]

func newStoredRow(sourceName, id string, fields ledger.Fields) *storedRow {
	reference := api.RecordReference{Source: sourceName, ID: id, UIDValidity: ledger.GetUIDValidity(fields)}
	return &storedRow{RecordReference: reference, getField: fields.GetValue, fields: fields}
}

func iterateStoredRows(output io.Reader, format string, escapesInnerFormulas bool) storedRows {
	if format == formatCSV {
		return decodeStoredRows(output, &csvDecoder{escapesInnerFormulas: escapesInnerFormulas})
	}
	return decodeStoredRows(output, new(jsonLineDecoder))
}

// readCSVLayout returns a checkpoint with the members by which newCSVEncoder continues output, the CSV of manifest.
func readCSVLayout(output io.Reader, manifest *Manifest) (*checkpoint, error) {
	decoder := &csvDecoder{escapesInnerFormulas: manifest.EscapesInnerFormulas}
	for _, err := range decodeStoredRows(output, decoder) {
		if err != nil {
			return nil, err
		}
		break
	}
	layout := &checkpoint{Search: manifest.Search, EscapesInnerFormulas: manifest.EscapesInnerFormulas}
	for _, column := range decoder.fieldColumns {
		layout.CSVFields = append(layout.CSVFields, column.fieldName)
	}
	layout.HasMayRepeatColumn = decoder.hasMayRepeatColumn
	return layout, nil
}

func decodeStoredRows(output io.Reader, decoder storedRowDecoder) storedRows {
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
	fieldColumns         []fieldColumn
	hasMayRepeatColumn   bool
	// cells holds the last row, with the quotes of each text cell.
	cells  [][]byte
	others record.Record
}

// fieldColumn is a column that holds a field.
type fieldColumn struct{ name, fieldName string }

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
			name := d.decodeCell(cell)
			d.indexByColumn[name] = index
			if bytes.HasPrefix(cell, []byte{'"'}) { // The fixed columns have no quotes.
				d.fieldColumns = append(d.fieldColumns, fieldColumn{name, strings.TrimPrefix(name, renamedFieldPrefix)})
			}
			d.hasMayRepeatColumn = d.hasMayRepeatColumn || string(cell) == mayRepeatColumn
		}
		return nil, nil //nolint:nilnil // storedRowDecoder defines this result.
	}
	if len(d.cells) < max(len(d.indexByColumn), 3) {
		return nil, fmt.Errorf("the row has %d cells, and the header %d", len(d.cells), len(d.indexByColumn))
	}
	if _, err := d.others.ParseFields([]byte(cmp.Or(d.decodeCell(text), "{}"))); err != nil {
		return nil, err
	}
	row := newStoredRow(d.decodeCell(d.cells[0]), d.decodeCell(d.cells[1]), d)
	row.mayRepeat = string(d.GetValue(mayRepeatColumn)) == "true"
	return row, nil
}

func (d *csvDecoder) ListMembers() []record.Member {
	members := slices.DeleteFunc(slices.Clone(d.others.Members), func(member record.Member) bool {
		return !d.hasMayRepeatColumn && string(member.Name) == mayRepeatColumn
	})
	for _, column := range d.fieldColumns {
		if len(d.cells[d.indexByColumn[column.name]]) > 0 {
			members = append(members, record.Member{Name: []byte(column.fieldName), Value: d.GetValue(column.name)})
		}
	}
	return members
}

func (d *csvDecoder) GetValue(name string) []byte {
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
