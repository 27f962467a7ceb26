package export

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/base/namepattern"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	csvHeaderPrefix = "source,id"
	// maxSampledFields bounds the columns that the first rows can add, for sources whose member names are data.
	maxSampledFields = 200
	mayRepeatColumn  = "may_repeat"
	// renamedFieldPrefix precedes the column name of a field that is called like a fixed column.
	renamedFieldPrefix = "fields."
)

// appendCSVBatch appends the header before the first row. The header cannot change later, so the members that have
// no column go into the last one, other_fields, as a JSON object.
func (e *exporter) appendCSVBatch(buffer []byte, batch *client.Batch) (_ []byte, err error) {
	if e.state.ByteCount == 0 && (len(batch.Rows) > 0 || batch.NextPageToken == "") {
		e.state.CSVFields = e.chooseFields(batch.Rows)
		e.state.HasMayRepeatColumn = true
		e.state.EscapesInnerFormulas = true
		buffer = newCSVEncoder(&e.state).appendCSVHeader(buffer, e.state.CSVFields)
	}
	encoder := newCSVEncoder(&e.state)
	for _, row := range batch.Rows {
		buffer, err = encoder.appendRow(buffer, row)
		if err != nil {
			return nil, fmt.Errorf("fields of a row of source %q: %w", row.Source, err)
		}
	}
	return buffer, nil
}

// chooseFields returns the sorted names of the fields that the selected sources declare or the first rows have.
func (e *exporter) chooseFields(rows []api.Row) []string {
	names := map[string]bool{}
	var parsed record.Record
	for _, row := range rows {
		if _, err := parsed.ParseFields(row.Fields); err != nil {
			continue // appendRow reports it.
		}
		for _, member := range parsed.Members {
			if len(names) < maxSampledFields {
				names[string(member.Name)] = true
			}
		}
	}
	selection := namepattern.Parse(e.state.SelectedSources)
	for _, source := range e.sourceInfoByName {
		if selection.Selects(source.Name) {
			for name := range source.Fields {
				names[name] = true
			}
		}
	}
	delete(names, "id")
	return slices.Sorted(maps.Keys(names))
}

func (c *csvEncoder) appendCSVHeader(buffer []byte, fields []string) []byte {
	buffer = append(buffer, csvHeaderPrefix...)
	if c.hasLateColumn {
		buffer = append(buffer, ",late"...)
	}
	buffer = append(buffer, ","+mayRepeatColumn...)
	for _, name := range fields {
		if name == "source" || name == "late" || name == mayRepeatColumn || name == "other_fields" || strings.HasPrefix(name, renamedFieldPrefix) {
			name = renamedFieldPrefix + name
		}
		buffer = c.appendTextCell(append(buffer, ','), []byte(name))
	}
	return append(buffer, ",other_fields\r\n"...)
}

type csvEncoder struct {
	columnIndexes                     map[string]int
	hasLateColumn, hasMayRepeatColumn bool
	escapesInnerFormulas              bool
	// The rest is working memory. values holds the JSON text of each column.
	parsed, others record.Record
	values         [][]byte
	text           []byte
}

func newCSVEncoder(state *checkpoint) *csvEncoder {
	encoder := &csvEncoder{
		columnIndexes: map[string]int{}, values: make([][]byte, len(state.CSVFields)),
		hasLateColumn: state.Order != api.OrderInterleave, hasMayRepeatColumn: state.HasMayRepeatColumn, escapesInnerFormulas: state.EscapesInnerFormulas,
	}
	for index, name := range state.CSVFields {
		encoder.columnIndexes[name] = index
	}
	return encoder
}

func (c *csvEncoder) appendRow(buffer []byte, row api.Row) ([]byte, error) {
	if _, err := c.parsed.ParseFields(row.Fields); err != nil {
		return nil, err
	}
	clear(c.values)
	c.others.Members = c.others.Members[:0]
	for _, member := range c.parsed.Members {
		if index, ok := c.columnIndexes[string(member.Name)]; ok {
			if earlier := c.values[index]; earlier != nil { // The source has sent two members with one name.
				c.others.Members = append(c.others.Members, record.Member{Name: member.Name, Value: earlier})
			}
			c.values[index] = member.Value
		} else {
			c.others.Members = append(c.others.Members, member)
		}
	}
	buffer = c.appendTextCell(append(c.appendTextCell(buffer, []byte(row.Source)), ','), []byte(row.ID))
	if c.hasLateColumn {
		buffer = strconv.AppendBool(append(buffer, ','), row.Late)
	}
	if c.hasMayRepeatColumn {
		buffer = strconv.AppendBool(append(buffer, ','), row.MayRepeat)
	} else if row.MayRepeat {
		c.others.Members = append(c.others.Members, record.Member{Name: []byte(mayRepeatColumn), Value: []byte("true")})
	}
	for _, value := range c.values {
		buffer = c.appendValueCell(append(buffer, ','), value)
	}
	buffer = append(buffer, ',')
	if len(c.others.Members) > 0 {
		c.text = c.others.AppendFields(c.text[:0])
		buffer = c.appendTextCell(buffer, c.text)
	}
	return append(buffer, "\r\n"...), nil
}

// appendValueCell leaves a number unquoted and unescaped: it cannot be a formula, even when it is negative.
func (c *csvEncoder) appendValueCell(buffer, value []byte) []byte {
	switch {
	case value == nil || value[0] == 'n':
		return buffer
	case value[0] == '"':
		c.text = record.AppendUnescaped(c.text[:0], value[1:len(value)-1])
		return c.appendTextCell(buffer, c.text)
	case value[0] == '[' || value[0] == '{':
		return c.appendTextCell(buffer, value)
	default:
		return append(buffer, value...)
	}
}

// appendTextCell always quotes, which encoding/csv cannot. It puts an apostrophe before a possible formula, and before an
// apostrophe, so that decodeCell always restores the text.
func (c *csvEncoder) appendTextCell(buffer, text []byte) []byte {
	if c.escapesInnerFormulas {
		text = escapeInnerFormulas(text)
	}
	buffer = append(buffer, '"')
	if needsApostrophe(text) {
		buffer = append(buffer, '\'')
	}
	for {
		index := bytes.IndexByte(text, '"')
		if index < 0 {
			return append(append(buffer, text...), '"')
		}
		buffer = append(append(buffer, text[:index+1]...), '"')
		text = text[index+1:]
	}
}
