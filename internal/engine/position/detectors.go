package position

import (
	"math/bits"
	"strings"
)

// Detectors is the bounded memory with which a stream notices that rows without an order repeat or have moved. It proves
// nothing. Package unordered reads it.
type Detectors struct {
	// Extreme is the greatest rank of a tie in the current epoch, or zero. An epoch ends when the tie count reaches a
	// power of two. A cycle repeats its greatest rank, so it is caught in the first epoch that holds it twice. See
	// journal/decisions/loop-guards.md.
	Extreme uint32
	History History
	// Predecessor and Successor hold the low bits of the hashes of the rows before and after the anchor, or zero.
	Predecessor, Successor uint16
	// FirstRow does so for the first row of the stream.
	FirstRow uint16
	// SuccessorHighBits holds the next 16 bits of the hash of the successor, or zero. A replay compares it with every consumed row.
	SuccessorHighBits uint16
	Candidate         DuplicateCandidate
}

const (
	firstEpochLength = 32
	// minWideSuccessorTies is the number of consumed rows from which a position has Detectors.SuccessorHighBits.
	minWideSuccessorTies = 256
	// ShortRankShift is the number of low bits of Detectors.Extreme that a full token drops.
	ShortRankShift = 8
)

// AddRank records the tie that follows tieCount others, and reports whether it repeats the epoch's extreme tie.
func (d *Detectors) AddRank(tieCount int64, hash uint64) (isRepeat bool) {
	if tieCount >= firstEpochLength && tieCount&(tieCount-1) == 0 {
		d.Extreme = 0
	}
	// The rank is a floating-point code: 5 bits count the leading zeros, and 27 follow the first one.
	zeroCount := min(bits.LeadingZeros64(hash), 31)
	rank := uint32(zeroCount)<<27 | uint32(^(hash<<(zeroCount+1))>>37)
	isRepeat = d.Extreme != 0 && (rank == d.Extreme || rank>>ShortRankShift<<ShortRankShift == d.Extreme)
	d.Extreme = max(d.Extreme, rank)
	return isRepeat
}

// SetSuccessor records that the row with hash follows tieCount consumed ones.
func (d *Detectors) SetSuccessor(tieCount int64, hash uint64) {
	d.Successor = uint16(hash)
	if tieCount >= minWideSuccessorTies {
		d.SuccessorHighBits = uint16(hash >> neighborWidth)
	}
}

// CountRowsBeforeAnyRepeat returns how many leading ties are certainly distinct, given that AddRank raised no alarm in
// the first tieCount. A cycle that began in the first quarter of the current epoch's start would have fitted twice into
// the previous epoch.
func CountRowsBeforeAnyRepeat(tieCount int64) int64 {
	if tieCount < 2*firstEpochLength {
		return 0
	}
	return 1 << (bits.Len64(uint64(tieCount)) - 1) / 4
}

// DuplicateCandidate is the row after a position, if a detector took it for a repeat. A replay of the consumed rows decides.
type DuplicateCandidate struct {
	Hash   uint32
	Result CheckResult
}

// CheckResult is the state of a DuplicateCandidate.
type CheckResult uint8

// The values of CheckResult.
const (
	CheckNone CheckResult = iota
	// CheckNew holds until the replay finds the candidate, and is final once that replay has ended.
	CheckNew
	CheckRepeat
)

const (
	// FingerprintWidth is the number of bits in an element of a History.
	FingerprintWidth = 4
	// MaxHistoryLength covers two source pages of 1,000 rows.
	MaxHistoryLength = 2000
	// TrendHistoryLength serves a stream whose ids show every repeat, and which needs its history only to find an anchor.
	TrendHistoryLength = 72
)

// History holds a fingerprint of each recent tie, oldest first. Any suffix of a History is a History, so a token keeps
// as much as it has space for.
type History string

// Truncate returns the newest maxLength fingerprints.
func (h History) Truncate(maxLength int) History { return h[max(len(h)-maxLength, 0):] }

// AddRows returns the newest maxLength fingerprints of h followed by hashes.
func (h History) AddRows(hashes []uint64, maxLength int) History {
	hashes = hashes[max(len(hashes)-maxLength, 0):]
	kept := h.Truncate(maxLength - len(hashes))
	var builder strings.Builder
	builder.Grow(len(kept) + len(hashes))
	builder.WriteString(string(kept))
	for _, hash := range hashes {
		builder.WriteByte(byte(hash>>32) & (1<<FingerprintWidth - 1))
	}
	return History(builder.String())
}

// NewHistory returns the fingerprints of hashes.
func NewHistory(hashes []uint64) History { return History("").AddRows(hashes, len(hashes)) }

// Contains reports whether run may be consecutive rows of h.
func (h History) Contains(run History) bool { return strings.Contains(string(h), string(run)) }
