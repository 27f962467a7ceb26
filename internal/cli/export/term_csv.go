package export

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// TermReport is one view of a finished term report. web/static/assets/model/term-report.js writes the same CSV.
type TermReport struct {
	// GroupName names the source or custodian column of Cells, or is empty.
	GroupName string
	Cells     []api.TermCount
	// Query is the scope of the terms. It is empty if only a token has stated it.
	Query   string
	Counts  *api.Counts
	EndTime time.Time
}

// describeSearch returns the cells that say what was counted.
func (r TermReport) describeSearch() []string {
	var omittedNames []string
	for _, failure := range slices.Concat(r.Counts.SkippedSources, r.Counts.UnavailableSources) {
		omittedNames = uniteNames(omittedNames, failure.ListSources())
	}
	searchedNames := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Counts.CountsBySource)), func(name string) bool { return slices.Contains(omittedNames, name) })
	return []string{r.Query, strings.Join(searchedNames, ", "), strings.Join(omittedNames, ", "), r.EndTime.UTC().Format(time.RFC3339)}
}

// FormatCSV returns the report in the CSV dialect of an export. Only its first row describes the search, since the names of
// 1,000 sources would otherwise fill most of the file.
func (r TermReport) FormatCSV() []byte {
	groupName, cells := r.GroupName, r.Cells
	if len(cells) == 0 {
		cells = []api.TermCount{{}}
	}
	encoder, buffer := csvEncoder{escapesInnerFormulas: true}, []byte("term,")
	if groupName != "" {
		buffer = append(buffer, groupName+","...)
	}
	buffer = append(buffer, "count,unique_count"...)
	hasWithheldColumn := api.HasWithheldRows(cells)
	if hasWithheldColumn {
		buffer = append(buffer, ",withheld_count"...)
	}
	buffer = append(buffer, ",query,sources_searched,sources_not_searched,counted_at\r\n"...)
	description := r.describeSearch()
	for index, cell := range cells {
		buffer = encoder.appendTextCell(buffer, []byte(cell.Term))
		if groupName != "" {
			buffer = encoder.appendTextCell(append(buffer, ','), []byte(cell.GetGroup()))
		}
		buffer = fmt.Appendf(buffer, ",%d,%d", cell.Count, cell.UniqueCount)
		if hasWithheldColumn {
			buffer = fmt.Appendf(buffer, ",%d", cell.WithheldCount)
		}
		for _, text := range description {
			if buffer = append(buffer, ','); index == 0 {
				buffer = encoder.appendTextCell(buffer, []byte(text))
			}
		}
		buffer = append(buffer, "\r\n"...)
	}
	return buffer
}
