package match

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/fedsearch/fedsearch/internal/query"
)

// sampleNode is true for the ids in its sample. The hash is SHA-256 so that another party can reproduce the selection.
type sampleNode query.Sample

func newSampleNode(predicate *query.Predicate) sampleNode {
	sample, _ := query.ParseSample(predicate.Value) // Binding and decoding have validated it.
	return sampleNode(sample)
}

func (n sampleNode) evaluate(state *evaluation) truthValue {
	state.scratch = append(append(state.scratch[:0], n.Salt...), state.row.ID...)
	digest := sha256.Sum256(state.scratch)
	return toTruthValue(binary.BigEndian.Uint64(digest[:])>>1 < n.Threshold)
}
