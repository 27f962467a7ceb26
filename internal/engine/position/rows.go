package position

import "slices"

// Rows holds what positions need of consecutive rows, matching or not. A slice that a stream does not use is nil.
type Rows struct {
	Hashes        []uint64
	ContentHashes []uint16
	Keys          []Key
	// IsKeyInferred is true for a row without a readable value that has the key of the row before it.
	IsKeyInferred []bool
	IDs           []string
	// Cursors holds the cursor after each row.
	Cursors []string
}

// Slice returns the rows from start to end.
func (r Rows) Slice(start, end int) Rows {
	return Rows{
		Hashes: r.Hashes[start:end], ContentHashes: sliceUnlessNil(r.ContentHashes, start, end), Keys: sliceUnlessNil(r.Keys, start, end),
		IsKeyInferred: sliceUnlessNil(r.IsKeyInferred, start, end), IDs: sliceUnlessNil(r.IDs, start, end), Cursors: sliceUnlessNil(r.Cursors, start, end),
	}
}

func sliceUnlessNil[T any](values []T, start, end int) []T {
	if values == nil {
		return nil
	}
	return values[start:end]
}

// GetSignature returns the signature of the row at index.
func (r *Rows) GetSignature(index int) Signature {
	if r.ContentHashes == nil {
		return NewSignature(r.Hashes[index], 0)
	}
	return NewSignature(r.Hashes[index], r.ContentHashes[index])
}

// Concat returns the rows of r followed by those of later.
func (r Rows) Concat(later Rows) Rows {
	if len(r.Hashes) == 0 {
		return later
	}
	return Rows{
		Hashes: slices.Concat(r.Hashes, later.Hashes), ContentHashes: slices.Concat(r.ContentHashes, later.ContentHashes),
		Keys: slices.Concat(r.Keys, later.Keys), IsKeyInferred: slices.Concat(r.IsKeyInferred, later.IsKeyInferred),
		IDs: slices.Concat(r.IDs, later.IDs), Cursors: slices.Concat(r.Cursors, later.Cursors),
	}
}

// CountRows returns the number of rows, whether or not they match.
func (r *Rows) CountRows() int { return len(r.Hashes) }

// HasInferredKey reports whether IsKeyInferred holds for a row from start to end.
func (r *Rows) HasInferredKey(start, end int) bool {
	return slices.Contains(sliceUnlessNil(r.IsKeyInferred, start, end), true)
}

// SetAnchor makes the row at index the anchor of proof.
func (r *Rows) SetAnchor(proof *Proof, index int) {
	proof.Anchor = r.GetSignature(index)
	if r.IDs != nil {
		proof.LastID = r.IDs[index]
	}
	if r.Keys != nil {
		proof.Key = r.Keys[index]
	}
}
