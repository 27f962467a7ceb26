package extract

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// OutlookItem is an MSG or TNEF file with its attached files set apart.
type OutlookItem struct {
	// Result lacks the text of Files. It has that of the embedded messages, which are not stored as files.
	Result
	// Message has the header. It is nil if the file is not a message.
	Message *email.Part
	Files   []File

	name string
}

// ReadOutlookItem is ReadFile for a caller that treats each attached file as a document of its own.
func ReadOutlookItem(ctx context.Context, file File) (_ *OutlookItem, err error) {
	extractor := New(nil)
	extractor.outlookItem = &OutlookItem{name: file.Name}
	extractor.outlookItem.Result, err = extractor.readWithLock(ctx, file, lockUnitCount)
	return extractor.outlookItem, err
}

// takeFile reports whether it has taken a file that is attached to the part partName. i may be nil.
func (i *OutlookItem) takeFile(partName, name string, content []byte) bool {
	if i == nil || partName != i.name {
		return false
	}
	i.Files = append(i.Files, File{Name: name, Content: slices.Clone(content)})
	return true
}

// takeMessage records the header of the part partName. i may be nil.
func (i *OutlookItem) takeMessage(partName string, message *email.Part) {
	if i != nil && partName == i.name && i.Message == nil {
		i.Message = message
	}
}
