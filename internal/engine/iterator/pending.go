package iterator

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The cursor reader replaces these.

// NewSequentialIterator returns an iterator that follows the cursors of a source.
func NewSequentialIterator(contract *Contract, _ Start) (Iterator, error) {
	return nil, source.Errorf(api.SourceReconfigured, "no iterator reads a stream of class %v", contract.Class)
}
