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
	buffer = append(buffer, "count,unique_count\r\n"...)
	for _, cell := range cells {
		buffer = encoder.appendTextCell(buffer, []byte(cell.Term))
		if groupName != "" {
			buffer = encoder.appendTextCell(append(buffer, ','), []byte(cell.GetGroup()))
		}
		buffer = fmt.Appendf(buffer, ",%d,%d\r\n", cell.Count, cell.UniqueCount)
	}
	return buffer
}
