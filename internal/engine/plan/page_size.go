package plan

import (
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// GetPositionFormat returns the part of capabilities.CursorFormat that a position of method depends on if it has no cursor. A key does
// not depend on the size of fixed pages, which ends the format.
func GetPositionFormat(capabilities *source.Capabilities, method iterator.Method) string {
	if method.Class != iterator.ClassSeekable || !capabilities.FixedPageSize {
		return capabilities.CursorFormat
	}
	return strings.TrimSuffix(capabilities.CursorFormat, " "+strconv.Itoa(capabilities.MaxPageSize))
}

// AdoptPageSize reports whether the source at index, which now has capabilities, differs from its plan only in a page size that its
// key does not depend on. It then pins the new size, and the caller must drop the position's cursors.
func (p *Plan) AdoptPageSize(index int, capabilities *source.Capabilities) bool {
	planned := &p.Sources[index]
	if planned.IsCurrent {
		return false
	}
	prefix := GetPositionFormat(capabilities, planned.Method)
	if prefix == capabilities.CursorFormat || p.hashFormat(planned, capabilities) == planned.FormatHash {
		return false
	}
	earlier := *capabilities
	for size := 1; size <= maxWindow; size++ {
		earlier.CursorFormat = prefix + " " + strconv.Itoa(size)
		if p.hashFormat(planned, &earlier) == planned.FormatHash {
			planned.FormatHash = p.hashFormat(planned, capabilities)
			return true
		}
	}
	return false
}
