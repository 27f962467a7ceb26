// Package legacy converts the page tokens of formats 1 to 5 when they are opened. Nothing else knows their layouts.
package legacy

import (
	"fmt"

	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// Walk is a converted token.
type Walk struct {
	// Plan has its SlotBudget. Package token sets the names and the slot widths of its sources.
	Plan     *plan.Plan
	State    *merge.State
	PageSize int
	// Names is the section with the source names, whose layout is the same in every format. It holds their hashes if
	// HasHashedNames.
	Names          []byte
	HasHashedNames bool
}

// Convert decodes the decrypted payload of a token of format version. It drops the row list of a bookmark.
func Convert(version byte, _ []byte) (*Walk, error) {
	return nil, fmt.Errorf("format %d has no converter", version)
}
