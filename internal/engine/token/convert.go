package token

import (
	"fmt"

	"github.com/fedsearch/fedsearch/internal/engine/token/legacy"
	"github.com/fedsearch/fedsearch/internal/source"
)

// convert returns the token of an earlier format as one of the current format.
func convert(sealed envelope, directory *Directory) (*Token, error) {
	walk, err := legacy.Decode(sealed.version, sealed.payload, decompress)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	opened := &Token{Plan: walk.Plan, State: walk.State, PageSize: walk.PageSize, directory: directory}
	opened.names = sourceNameTable{encoded: walk.Names, isHashed: walk.HasHashedNames}
	if !opened.names.assignNames(walk.Plan, directory) {
		return nil, errMalformed
	}
	walk.ConvertPositions(func(name string) source.Connector { return directory.connectorByName[name] })
	assignSlotWidths(walk.Plan)
	opened.EncodePlan()
	return opened, nil
}
