package position

import (
	"math/bits"
	"slices"
)

// Proof identifies the consumed rows of a stream.
//
// Invariant: an unchanged row with a key below Key was consumed, one with a greater key was not, and of those with Key, the
// ties, TieCount were consumed whose hashes sum to TieDigest. Only Batch moves a proof forward, over rows that it holds.
// Package verify may move it back.
type Proof struct {
	Key      Key
	TieCount int64
	// TieDigest is UnknownDigest if the token had no space for it, or if the walk has turned around among these ties.
	TieDigest uint32
	// IsRunChecked is true if a replay has read the ties from the first one since the last was consumed.
	IsRunChecked bool
	// Anchor identifies the last tie. LastID is its id, or empty if a token had no space for that.
	Anchor Signature
	LastID string
	// BrokenTrends holds the orders that some ties of the stream have not kept.
	BrokenTrends Trends
	Tail         Tail
	Repeats      Repeats
	Inference    Inference
	// LeadEnd holds the low bits of the hash of the last row that was consumed with FirstKey, or zero.
	LeadEnd uint16
	// UnreadKey, if Key is LastKey, is the least key of which no row was consumed. It is FirstKey if that is unknown.
	UnreadKey Key
}

// Inference is the state of the rows whose key is inferred from a neighbor. Such a key changes when that neighbor does.
type Inference struct {
	// HasConsumedRows is true once the stream has consumed such a row.
	HasConsumedRows bool
	// MarksRows is true once their keys may have changed. Every later row without a readable value is then marked.
	MarksRows bool
	// HasLeadingTies is true if those that directly precede the ties count as ties too. A new key resets it.
	HasLeadingTies bool
}

// resetTies returns the proof before the rows with key, which is greater than that of p.
func (p *Proof) resetTies(key Key) Proof {
	next := Proof{Key: key, BrokenTrends: p.BrokenTrends, Tail: p.Tail, Inference: p.Inference, LeadEnd: p.LeadEnd}
	if p.Key == FirstKey && p.TieCount > 0 {
		next.LeadEnd = uint16(p.Anchor.Bits)
	}
	next.Inference.HasLeadingTies = false
	if key == LastKey {
		next.UnreadKey = p.GetUnreadKey()
	}
	return next
}

// GetUnreadKey returns the least key with a value of which no row was consumed, or FirstKey.
func (p *Proof) GetUnreadKey() Key {
	switch {
	case p.Key == LastKey:
		return p.UnreadKey
	case p.Key.HasValue() && p.TieCount > 0:
		return p.Key.GetSuccessor()
	}
	return p.Key
}

const (
	// UnknownDigest is the Proof.TieDigest of ties that cannot be compared as a set.
	UnknownDigest = 0
	digestMask    = 1<<digestWidth - 1
)

// AddToDigest returns digest with hashes added.
func AddToDigest(digest uint32, hashes ...uint64) uint32 {
	for _, hash := range hashes {
		digest += uint32(hash)
	}
	return digest & digestMask
}

// Tail says whether rows without a key end a stream. A range does not return them.
type Tail uint8

// The values of Tail.
const (
	TailUnknown Tail = iota
	TailAbsent
	TailPresent
	// TailAmbiguous means that no row of the order "oldest" has a time. They count as the oldest, but may have followed deleted rows.
	TailAmbiguous
)

// MaxRestartCount bounds Repeats.RestartCount, so that every walk ends.
const MaxRestartCount = 255

// Repeats says which of the following ties may have been consumed before the proof was moved back. A new key resets it.
type Repeats struct {
	// RowCount is the number of these ties that are marked.
	RowCount int64
	// AnchorDigest, if not zero, is the digest of an earlier anchor, which is marked wherever it comes.
	AnchorDigest uint32
	// EndsAtAnchor is true if no tie after that anchor is marked.
	EndsAtAnchor bool
	// EndDigest, if not zero, is the digest of the row at which the marks of an unordered stream should end. Until that row comes,
	// RowCount includes InsertionMargin.
	EndDigest uint32
	// RestartCount counts the times that the proof was moved back among these ties.
	RestartCount int64
}

// MarksUntilAnchor is the Repeats.RowCount of a stream without a key that marks every row up to the one that AnchorDigest names. A
// reader that takes it for a count marks all remaining rows.
const MarksUntilAnchor = MaxCount / 2

// MinUnboundedMarks is the least Repeats.RowCount of an unordered stream that stands for all remaining rows. It exceeds the rows of any reply.
const MinUnboundedMarks = 1 << 14

// InsertionMargin is the number of rows that can be inserted before the row of Repeats.EndDigest without exhausting the marks. As many
// further rows are marked if that row is deleted.
const InsertionMargin = 1000

// MarksAllRows reports whether all remaining rows of an unordered stream are marked.
func (r *Repeats) MarksAllRows() bool {
	return r.RowCount >= MinUnboundedMarks && r.RowCount != MarksUntilAnchor
}

// CountMarkedRows returns how many of the ties with hashes, which follow the position, are marked without a gap.
func (r *Repeats) CountMarkedRows(hashes []uint64) int64 {
	if index := r.findEndRow(hashes); index >= 0 {
		return max(r.RowCount-InsertionMargin, int64(index+1))
	}
	if !r.EndsAtAnchor && r.RowCount != MarksUntilAnchor {
		return r.RowCount
	}
	if index := slices.IndexFunc(hashes, r.IsEarlierAnchor); index >= 0 {
		return min(r.RowCount, int64(index+1))
	}
	if r.RowCount == MarksUntilAnchor { // It has the same value once hashes are consumed.
		return r.RowCount + int64(len(hashes))
	}
	return r.RowCount
}

// consumeRows removes the marks of the ties with hashes, which follow the position.
func (r *Repeats) consumeRows(hashes []uint64) {
	r.RowCount = max(r.CountMarkedRows(hashes)-int64(len(hashes)), 0)
	if r.RowCount == 0 || r.findEndRow(hashes) >= 0 {
		r.EndDigest = 0
	}
}

// findEndRow returns the index in hashes of the row that EndDigest names, or -1.
func (r *Repeats) findEndRow(hashes []uint64) int {
	if r.EndDigest == 0 {
		return -1
	}
	return slices.IndexFunc(hashes, func(hash uint64) bool { return AddToDigest(0, hash) == r.EndDigest })
}

// IsEarlierAnchor reports whether the row with hash is the one that AnchorDigest names.
func (r *Repeats) IsEarlierAnchor(hash uint64) bool {
	return r.AnchorDigest != 0 && AddToDigest(0, hash) == r.AnchorDigest
}

// MayBeEarlierAnchor is IsEarlierAnchor for a digest that may come from the anchor of a full token, which keeps only
// 16 or 20 bits of its hash. It is also true for 1 other row in 65,536 then.
func (r *Repeats) MayBeEarlierAnchor(hash uint64) bool {
	digest := r.AnchorDigest
	return r.IsEarlierAnchor(hash) || digest != 0 && (uint32(hash)&0xffff == digest || uint32(hash)&0xfffff == digest)
}

// Signature holds some bits of the hashes of a row: 48 of its id's, and above them 16 of its content's.
type Signature struct {
	Bits uint64
	// Known has a bit for each nibble of Bits that is valid.
	Known uint16
}

// The nibbles of a Signature.
const (
	IDNibbles      = 0x0fff
	ContentNibbles = 0xf000
)

// NewSignature returns the signature of a row. contentHash is zero if it is unknown.
func NewSignature(idHash uint64, contentHash uint16) Signature {
	if contentHash == 0 {
		return Signature{Bits: idHash << 16 >> 16, Known: IDNibbles}
	}
	return Signature{Bits: idHash<<16>>16 | uint64(contentHash)<<48, Known: IDNibbles | ContentNibbles}
}

// GetMask returns the valid bits.
func (s Signature) GetMask() (mask uint64) {
	for nibble := range 16 {
		mask |= uint64(s.Known>>nibble&1) * 15 << (4 * nibble)
	}
	return mask
}

// CountBits returns the number of valid bits.
func (s Signature) CountBits() int { return 4 * bits.OnesCount16(s.Known) }

// FindID returns the index of the first of hashes that the id of s may have, or -1.
func (s Signature) FindID(hashes []uint64) int {
	mask := Signature{Known: s.Known & IDNibbles}.GetMask()
	return slices.IndexFunc(hashes, func(hash uint64) bool { return (hash^s.Bits)&mask == 0 })
}
