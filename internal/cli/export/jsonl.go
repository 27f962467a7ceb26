package export

import (
	"bytes"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	jsonLinePrefix  = `{"source":`
	mayRepeatMember = `,"may_repeat":true`
)

// appendJSONLines appends each row as the API encodes it.
func appendJSONLines(buffer []byte, rows []api.Row) []byte {
	for _, row := range rows {
		buffer = record.AppendString(append(buffer, jsonLinePrefix...), row.Source)
		buffer = record.AppendString(append(buffer, `,"id":`...), row.ID)
		buffer = append(append(buffer, `,"fields":`...), row.Fields...)
		if row.Late {
			buffer = append(buffer, `,"late":true`...)
		}
		if row.MayRepeat {
			buffer = append(buffer, mayRepeatMember...)
		}
		buffer = append(buffer, "}\n"...)
	}
	return buffer
}

// jsonLineDecoder reads the lines that appendJSONLines wrote.
type jsonLineDecoder struct{ fields record.Record }

func (*jsonLineDecoder) findEnd(data []byte) int { return bytes.IndexByte(data, '\n') + 1 }

func (d *jsonLineDecoder) decode(line []byte) (*storedRow, error) {
	var values [3][]byte
	for index, prefix := range [...]string{jsonLinePrefix, `,"id":`, `,"fields":`} {
		line = bytes.TrimPrefix(line, []byte(prefix))
		length, err := record.SkipValue(line)
		if err != nil {
			return nil, err
		}
		values[index] = line[:length]
		line = line[length:]
	}
	if _, err := d.fields.ParseFields(values[2]); err != nil {
		return nil, err
	}
	row := newStoredRow(record.FormatValue(values[0]), record.FormatValue(values[1]), ledger.ParsedFields{Record: &d.fields})
	row.mayRepeat, row.fieldsText = bytes.Contains(line, []byte(mayRepeatMember)), values[2]
	return row, nil
}
