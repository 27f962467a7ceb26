package terminal

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mattn/go-runewidth"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	ellipsis       = "…"
	columnGap      = "  "
	maxColumnWidth = 36
	minLastWidth   = 20
)

// summaryFields lead the summary of a row, in this order and without their names.
var summaryFields = []string{"custodian", "from", "subject", "title", "summary", "text", "body"}

// FormatTable returns rows as a table of width columns: the source, the id, then each of fields. Without fields it
// shows the time and a summary.
func FormatTable(rows []api.Row, fields []string, width int) (string, error) {
	if len(rows) == 0 {
		return "", nil
	}
	header := []string{"SOURCE", "ID", "TIME (UTC)", "SUMMARY"}
	if len(fields) > 0 {
		header = header[:2]
		for _, name := range fields {
			header = append(header, strings.ToUpper(name))
		}
	}
	table := [][]string{header}
	for _, row := range rows {
		cells, err := formatRow(row, fields)
		if err != nil {
			return "", fmt.Errorf("fields of a row of source %q: %w", row.Source, err)
		}
		table = append(table, cells)
	}
	return alignColumns(table, width), nil
}

func formatRow(row api.Row, fields []string) ([]string, error) {
	var parsed record.Record
	if _, err := parsed.ParseFields(row.Fields); err != nil {
		return nil, err
	}
	cells := []string{row.Source, row.ID}
	if row.Late {
		cells[0] += " (late)"
	}
	if row.MayRepeat {
		cells[0] += " (may repeat)"
	}
	if match.IsMarkedPossible(&parsed) {
		cells[0] += " (may not match)"
	}
	if len(fields) == 0 {
		return append(cells, formatTime(&parsed), formatSummary(&parsed)), nil
	}
	for _, name := range fields {
		cells = append(cells, record.FormatValue(parsed.GetValue(name)))
	}
	return cells, nil
}

func formatTime(row *record.Record) string {
	if value, ok, _ := row.GetTime(); ok {
		return value.Format(time.DateTime)
	}
	return record.FormatValue(row.GetValue("time"))
}

func formatSummary(row *record.Record) string {
	var parts []string
	for _, name := range summaryFields {
		if text := record.FormatValue(row.GetValue(name)); text != "" {
			parts = append(parts, text)
		}
	}
	for _, member := range row.Members {
		if name := string(member.Name); name != "time" && !slices.Contains(summaryFields, name) {
			parts = append(parts, name+"="+record.FormatValue(member.Value))
		}
	}
	return strings.Join(parts, " | ")
}

// alignColumns gives the last column the width that the others leave.
func alignColumns(table [][]string, width int) string {
	lastIndex := len(table[0]) - 1
	widths := make([]int, lastIndex+1)
	for _, cells := range table {
		for index, cell := range cells {
			// No more of a long text can be visible than this, at four bytes a column and as many spaces.
			cells[index] = strings.Join(strings.Fields(Sanitize(cell[:min(len(cell), 8*width)])), " ")
			cellWidth := runewidth.StringWidth(cells[index])
			if index > 0 { // The first column is never cut, because it ends with the marks of the row.
				cellWidth = min(cellWidth, maxColumnWidth)
			}
			widths[index] = max(widths[index], cellWidth)
		}
	}
	for _, columnWidth := range widths[:lastIndex] {
		width -= columnWidth + len(columnGap)
	}
	widths[lastIndex] = max(width, minLastWidth)
	var builder strings.Builder
	for _, cells := range table {
		for index, cell := range cells {
			cells[index] = runewidth.FillRight(runewidth.Truncate(cell, widths[index], ellipsis), widths[index])
		}
		builder.WriteString(strings.TrimRight(strings.Join(cells, columnGap), " ") + "\n")
	}
	return builder.String()
}
