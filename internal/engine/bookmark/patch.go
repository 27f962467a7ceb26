package bookmark

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitdiff"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const checksumWidth = 48

// Patch is a payload as its difference from a prediction, which the reader computes again. It starts with a checksum, because
// another release may predict otherwise.
type Patch []byte

// EmptyPatch accepts the prediction as it is.
var EmptyPatch = Patch{0}

func computeChecksum(payload token.Payload) uint64 { return xxh3.Hash(payload) >> (64 - checksumWidth) }

// NewPatch returns the patch that turns predicted into actual.
func NewPatch(predicted, actual token.Payload) Patch {
	var writer bitstream.Writer
	writer.WriteBits(computeChecksum(actual), checksumWidth)
	bitdiff.Write(&writer, predicted, actual)
	return writer.Finish()
}

// Apply returns the actual payload, or ErrMismatch if predicted does not lead to it.
func (p Patch) Apply(predicted token.Payload) (token.Payload, error) {
	if bytes.Equal(p, EmptyPatch) {
		return predicted, nil
	}
	reader := bitstream.NewReader(p)
	checksum := reader.ReadBits(checksumWidth)
	actual := bitdiff.Read(reader, predicted)
	if reader.Err() != nil || computeChecksum(actual) != checksum {
		return nil, ErrMismatch
	}
	return actual, nil
}
