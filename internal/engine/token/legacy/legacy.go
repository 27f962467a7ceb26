// Package legacy converts the page tokens of formats 1 to 5 when they are opened, and the cursors of their gateways
// when a gateway first reads from one. Nothing else knows those layouts. The package writes none of them, and performs
// no I/O.
//
// A converted position precedes the same rows as the stored one. Where the stored one rests on an inference, it moves
// to an earlier point and marks the rows that may come again. journal/decisions/old-tokens.md gives the reasons.
package legacy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// maxVersion is the last format that the package reads.
const maxVersion = 5

// Walk is a decoded token. It lacks its source names, and until ConvertPositions its continuations.
type Walk struct {
	Plan     *plan.Plan
	State    *merge.State
	PageSize int
	// Names is the section with the source names. It holds their hashes if HasHashedNames.
	Names          []byte
	HasHashedNames bool

	// fixedBytes is the size of the plan and the names.
	fixedBytes int
	// positions and gatewaySettings are parallel to the sources.
	positions       []position
	gatewaySettings []gatewaySettings
}

// Decode decodes the decrypted payload of a token of format version. Of a bookmark it decodes the start, and leaves the
// row list to ConvertRowList. decompress inflates the section of the plan.
func Decode(version byte, payload []byte, decompress func([]byte) (string, error)) (*Walk, error) {
	if version == 0 || version > maxVersion {
		return nil, fmt.Errorf("no release has issued format %d", version)
	}
	// Any other payload starts with the length of its plan. A second zero stands for the row list of format 3.
	if start, isBookmark := bytes.CutPrefix(payload, []byte{0}); isBookmark {
		payload, _ = cutSection(bytes.TrimPrefix(start, []byte{0}))
	}
	walk := &Walk{}
	encodedPlan, payload := cutSection(payload)
	walk.Names, payload = cutSection(payload)
	walk.fixedBytes = len(encodedPlan) + len(walk.Names)
	planText, err := decompress(encodedPlan)
	if err != nil {
		return nil, err
	}
	reader := &stateReader{bitReader: bitReader{Reader: bitstream.NewReader(payload), version: version}, Walk: walk}
	if err := walk.decodePlan(planText, version == 1 || reader.ReadBool()); err != nil {
		return nil, err
	}
	const levelWidth, pageSizeWidth, maxSlotBudget = 3, 10, 8 * 4096
	walk.HasHashedNames = reader.ReadBool()
	hasLevel := reader.selectLevel(reader.readInt(levelWidth))
	walk.PageSize, walk.Plan.SlotBudget = reader.readInt(pageSizeWidth), int(reader.ReadCount(maxSlotBudget))
	if !hasLevel || walk.PageSize == 0 {
		return nil, errors.New("header is invalid")
	}
	if reader.readState(); reader.Err() != nil {
		return nil, reader.Err()
	}
	return walk, nil
}

// cutSection returns the bytes that follow a length, and the rest. It returns nothing for malformed data.
func cutSection(data []byte) (section, rest []byte) {
	length, width := binary.Uvarint(data)
	if width <= 0 || length > uint64(len(data)-width) {
		return nil, nil
	}
	return data[width:][:length], data[width:][length:]
}
