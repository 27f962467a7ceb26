package terminal

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fedsearch/fedsearch/api"
)

// TermTable is one view of a term report.
type TermTable struct {
	// GroupName is "source", "custodian" or empty.
	GroupName string
	Cells     []api.TermCount
}

// Format puts the term last, since its length has no bound.
func (t TermTable) Format() string {
	groupHeading := strings.ToUpper(t.GroupName)
	countWidth, groupWidth := len("UNIQUE"), len(groupHeading)
	for _, cell := range t.Cells {
		countWidth, groupWidth = max(countWidth, len(humanize.Comma(cell.Count))), max(groupWidth, len([]rune(formatGroup(cell))))
	}
	var table strings.Builder
	hasWithheldColumn := api.HasWithheldRows(t.Cells)
	writeLine := func(count, uniqueCount, withheldCount, group, term string) {
		fmt.Fprintf(&table, "%*s  %*s  ", countWidth, count, countWidth, uniqueCount)
		if hasWithheldColumn {
			fmt.Fprintf(&table, "%*s  ", max(countWidth, len("WITHHELD")), withheldCount)
		}
		if t.GroupName != "" {
			fmt.Fprintf(&table, "%-*s  ", groupWidth, group)
		}
		table.WriteString(term + "\n")
	}
	writeLine("ROWS", "UNIQUE", "WITHHELD", groupHeading, "TERM")
	for _, cell := range t.Cells {
		writeLine(humanize.Comma(cell.Count), humanize.Comma(cell.UniqueCount), humanize.Comma(cell.WithheldCount), formatGroup(cell), Sanitize(cell.Term))
	}
	return table.String() + "\n"
}

func formatGroup(cell api.TermCount) string {
	if cell.Custodian != nil && *cell.Custodian == "" {
		return "(none)"
	}
	return Sanitize(cell.GetGroup())
}

// FormatTermTotals returns the line that ends a term report.
func FormatTermTotals(counts *api.Counts) string { return "Any term: " + formatTotals(counts) }
