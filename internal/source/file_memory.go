package source

import (
	"cmp"

	"github.com/fedsearch/fedsearch/api"
)

// FileMemory is the memory for reading one file of a request. Limit decides which files are too large to search, so that the rows do
// not depend on the node. Available is what this node has of that; a file that needs more, but is within Limit, fails the request.
type FileMemory struct{ Limit, Available Environment }

// SelectFileMemory applies request.MaxFileMemoryBytes to e.
func (e Environment) SelectFileMemory(request *PageRequest) FileMemory {
	limitBytes := cmp.Or(request.MaxFileMemoryBytes, e.MaxFileMemoryBytes)
	memory := FileMemory{Limit: e, Available: e}
	memory.Limit.MaxFileMemoryBytes = limitBytes
	memory.Available.MaxFileMemoryBytes = e.LimitFileBytes(limitBytes, 1)
	return memory
}

// NewShortageError returns the failure for a file that needs more than m.Available.
func (m FileMemory) NewShortageError() error {
	return Errorf(api.SourceReconfigured,
		"a file needs more than the %d bytes that memory_limit and peers allow for one file, and the search began with %d; "+
			"raise memory_limit, or use restart_sources (behind a gateway, replace its entry first)",
		m.Available.MaxFileMemoryBytes, m.Limit.MaxFileMemoryBytes)
}
