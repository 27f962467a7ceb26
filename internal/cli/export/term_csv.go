package export

import (
	"fmt"

	"github.com/fedsearch/fedsearch/api"
)

// FormatTermCSV returns cells in the CSV dialect of an export. groupName names their source or custodian column, or is empty.
func FormatTermCSV(groupName string, cells []api.TermCount) []byte {
	encoder, buffer := csvEncoder{escapesInnerFormulas: true}, []byte("term,")
	if groupName != "" {
		buffer = append(buffer, groupName+","...)
	}
	buffer = append(buffer, "count,unique_count"...)
	hasWithheldColumn := api.HasWithheldRows(cells)
	if hasWithheldColumn {
		buffer = append(buffer, ",withheld_count"...)
	}
	buffer = append(buffer, "\r\n"...)
	for _, cell := range cells {
		buffer = encoder.appendTextCell(buffer, []byte(cell.Term))
		if groupName != "" {
			buffer = encoder.appendTextCell(append(buffer, ','), []byte(cell.GetGroup()))
		}
		buffer = fmt.Appendf(buffer, ",%d,%d", cell.Count, cell.UniqueCount)
		if hasWithheldColumn {
			buffer = fmt.Appendf(buffer, ",%d", cell.WithheldCount)
		}
		buffer = append(buffer, "\r\n"...)
	}
	return buffer
}
