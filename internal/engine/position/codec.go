package position

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
)

// Detail says how much of a position is stored. Every Detail identifies the same rows; a lower one takes more requests to
// resume, or leaves more changes of the source in doubt.
type Detail uint8

// The details, in ascending order of size.
const (
	// DetailMinimal holds the key and the anchor.
	DetailMinimal Detail = iota
	// DetailGuarded adds the digest of the ties, the detectors and the estimates.
	DetailGuarded
	// DetailHinted adds one cursor, the progress of a search, and the id by which a stream is ordered.
	DetailHinted
	// DetailFull adds what only saves requests or settles rare cases: a second cursor, and the id of any anchor.
	DetailFull
)

// Precision says how many bits of the hashes are stored.
type Precision struct {
	// AnchorNibbles selects the nibbles of the anchor of a stream without a key.
	AnchorNibbles uint16
	// IsRankShort shortens Detectors.Extreme, and leaves out Detectors.Predecessor and the id of an unordered stream.
	IsRankShort bool
}

const (
	detailWidth = 2
	// keyedAnchorNibbles serves a stream with a key, where the anchor is compared with its ties only.
	keyedAnchorNibbles = 0x007f
	trendsWidth        = 6
	digestWidth        = 24
	neighborWidth      = 16
	tailWidth          = 2
	maxShortIDLength   = 20
	// MaxCount bounds every count of rows.
	MaxCount = 1<<40 - 1
)

// Codec writes or reads the positions of one token or cursor, in the same order. It leaves RowCount, AtEnd and
// Detectors.History to its caller.
type Codec struct {
	*bitstream.Codec
	Precision
	// IsFormat3 selects the layout of token format 3, which is frozen for writing too: the row list of a stored bookmark holds
	// differences between payloads of that layout. Readers of earlier formats set it too. The zero value selects the current layout.
	IsFormat3 bool
	// previousValue and previousKnown are those of the last key and anchor, which the next usually resemble.
	previousValue int64
	previousKnown uint16
}

// Code writes position with at most detail, or reads it. It may change a position that it writes.
func (c *Codec) Code(layout Layout, position *Position, detail Detail) {
	bitstream.CodeBits(c.Codec, &detail, detailWidth)
	if layout.HasKey {
		c.codeKeyedProof(layout, position, detail)
	} else {
		c.codeKeylessProof(layout, position, detail)
	}
	if detail >= DetailGuarded && layout.Class == Seekable {
		c.codeRangeEstimates(&position.Estimates)
	}
	if countdown := &position.Estimates.ShortReplyCountdown; detail == DetailFull && c.CodeFlag(*countdown > 0) {
		bitstream.CodeBits(c.Codec, countdown, bits.Len(MaxShortReplyCountdown))
	}
	rewound := position.Rewind(layout)
	if detail >= DetailHinted && c.CodeFlag(position.Hint != rewound.Hint || position.hasProgress()) {
		c.codeHint(layout, position, detail)
	} else {
		position.Hint = rewound.Hint
	}
}

func (p *Position) hasProgress() bool {
	return p.IsStalled() || p.Detectors.Candidate.Result != CheckNone
}

func (c *Codec) codeKeyedProof(layout Layout, position *Position, detail Detail) {
	c.CodeKey(&position.Key)
	bitstream.CodeBits(c.Codec, &position.Tail, tailWidth)
	c.codeTieCount(&position.TieCount)
	if detail > DetailMinimal && !c.IsFormat3 {
		c.codeValueBounds(&position.Proof)
	}
	if repeats := &position.Repeats; c.CodeFlag(*repeats != Repeats{} || position.Inference != Inference{} && !c.IsFormat3) {
		c.codeInference(&position.Inference)
		c.CodeCount(&repeats.RestartCount, MaxRestartCount)
		// Marks end with the key, so they need no count. Without the earlier anchor, all remaining ties are marked.
		if detail == DetailMinimal || c.CodeFlag(repeats.RowCount > 0) {
			repeats.RowCount = MaxCount
		}
		if detail > DetailMinimal {
			c.codeEarlierAnchor(repeats)
			c.CodeBool(&repeats.EndsAtAnchor)
		}
	}
	c.codeTrends(&position.BrokenTrends, detail)
	if position.TieCount == 0 {
		return
	}
	maxIDLength := 0
	switch {
	case position.BrokenTrends == AllTrends:
	case detail == DetailFull:
		maxIDLength = cursorpack.MaxLength
	case detail > DetailMinimal && layout.Class == Seekable: // A short id takes little more than the anchor.
		maxIDLength = maxShortIDLength
	}
	if !c.codeLastID(&position.Proof, maxIDLength) {
		position.Anchor.Known = keyedAnchorNibbles
		c.CodeMasked(&position.Anchor.Bits, position.Anchor.GetMask())
	}
	if position.TieCount == 1 {
		position.TieDigest = AddToDigest(0, position.Anchor.Bits)
	} else if detail > DetailMinimal {
		bitstream.CodeBits(c.Codec, &position.TieDigest, digestWidth)
		if !c.IsFormat3 {
			c.CodeBool(&position.IsRunChecked)
		}
	}
	if detail > DetailMinimal && position.TieCount > firstEpochLength && c.CodeFlag(position.Detectors.Extreme != 0) {
		c.codeExtreme(&position.Detectors.Extreme)
	}
}

// codeValueBounds writes or reads where the rows with a value were seen to start or to end.
func (c *Codec) codeValueBounds(proof *Proof) {
	switch {
	case proof.Key == LastKey:
		c.CodeKey(&proof.UnreadKey)
	case proof.Tail == TailAbsent && c.CodeFlag(proof.LeadEnd != 0):
		bitstream.CodeBits(c.Codec, &proof.LeadEnd, neighborWidth)
	}
}

func (c *Codec) codeInference(inference *Inference) {
	if !c.IsFormat3 {
		c.CodeBool(&inference.HasConsumedRows)
		c.CodeBool(&inference.MarksRows)
		c.CodeBool(&inference.HasLeadingTies)
	}
}

func (c *Codec) codeKeylessProof(layout Layout, position *Position, detail Detail) {
	if detail == DetailMinimal { // RowCount includes InsertionMargin, so it alone marks at least the same rows.
		position.Repeats.EndDigest = 0
	}
	c.codeKeylessCounts(position)
	if position.TieCount > 0 {
		c.codeKeylessAnchor(layout, &position.Proof, detail)
	}
	// Without a cursor, the rows are read from the first one. GetHintedWidth has no space for their digest.
	if layout.Class != Unordered && position.TieCount > 1 && (detail == DetailGuarded || detail == DetailFull && position.TieCount <= maxRereadUnorderedTies) &&
		!c.IsFormat3 && c.CodeFlag(position.TieDigest != UnknownDigest) {
		bitstream.CodeBits(c.Codec, &position.TieDigest, digestWidth)
	}
	if detail == DetailMinimal || layout.Class == Keyset {
		if position.TieCount > 1 {
			position.BrokenTrends = AllTrends
		}
		return
	}
	c.codeEarlierAnchor(&position.Repeats)
	c.codeTrends(&position.BrokenTrends, detail)
	c.codeDetectors(layout, position)
	if successor := &position.Detectors.Successor; detail == DetailFull && layout.Class == Unordered && c.CodeFlag(*successor != 0) {
		bitstream.CodeBits(c.Codec, successor, neighborWidth)
		if position.TieCount >= minWideSuccessorTies && !c.IsFormat3 {
			bitstream.CodeBits(c.Codec, &position.Detectors.SuccessorHighBits, neighborWidth)
		}
	}
}

func (c *Codec) codeTieCount(tieCount *int64) {
	if c.CodeFlag(*tieCount == 1) {
		*tieCount = 1
		return
	}
	c.CodeSized(tieCount)
}

func (c *Codec) codeKeylessCounts(position *Position) {
	if !c.CodeFlag(position.Repeats.RowCount > 0 || position.TieCount != position.RowCount) {
		position.TieCount = position.RowCount
		return
	}
	c.codeMarkCount(&position.Repeats)
	c.CodeCount(&position.TieCount, MaxCount)
}

// codeMarkCount writes or reads RowCount and EndDigest of repeats as one count. A release without EndDigest takes a count that
// holds one for all remaining rows.
func (c *Codec) codeMarkCount(repeats *Repeats) {
	const countWidth = 12
	const digestFlag = 1 << (countWidth + digestWidth)
	count := repeats.RowCount
	if repeats.EndDigest != 0 && count < 1<<countWidth {
		count |= digestFlag | int64(repeats.EndDigest)<<countWidth
	}
	c.CodeCount(&count, MaxCount)
	repeats.RowCount, repeats.EndDigest = count, 0
	if count/digestFlag == 1 {
		repeats.RowCount, repeats.EndDigest = count%(1<<countWidth), uint32(count>>countWidth)&digestMask
	}
}

// codeLastID writes the anchor's id if it has at most maxLength bytes, or reads it, and reports whether there is one. It derives
// the anchor from the id.
func (c *Codec) codeLastID(proof *Proof, maxLength int) bool {
	if maxLength == 0 || !c.CodeFlag(proof.LastID != "" && len(proof.LastID) <= maxLength) {
		return false
	}
	cursorpack.Code(c.Codec, &proof.LastID)
	proof.Anchor = NewSignature(xxh3.HashString(proof.LastID), 0)
	return true
}

func (c *Codec) codeKeylessAnchor(layout Layout, proof *Proof, detail Detail) {
	// With row cursors no row is read again, so only a stored id lets a trend continue.
	isUnread := layout.Class == Unordered && layout.HasStableCursors()
	maxIDLength := 0
	if detail == DetailFull || detail == DetailHinted && (layout.IsOrderedByID() || isUnread && !c.IsRankShort) {
		maxIDLength = cursorpack.MaxLength
	}
	if needsID := layout.IsOrderedByID() || isUnread && proof.HasIDTrend(); !needsID {
		proof.LastID = ""
	}
	anchor := proof.Anchor
	if c.codeLastID(proof, maxIDLength) && layout.Class != Unordered {
		return
	}
	c.codeSignature(&anchor, c.AnchorNibbles)
	proof.Anchor = anchor
}

func (c *Codec) codeSignature(anchor *Signature, nibbles uint16) {
	if c.CodeFlag(anchor.Known&nibbles == nibbles) {
		anchor.Known = nibbles
	} else {
		// The anchor comes from an older token, or has no content hash. It keeps as many nibbles, whichever they are.
		for bits.OnesCount16(anchor.Known) > bits.OnesCount16(nibbles) {
			anchor.Known &^= 1 << (bits.Len16(anchor.Known) - 1)
		}
		if !c.CodeFlag(anchor.Known == c.previousKnown) {
			c.previousKnown = anchor.Known
			bitstream.CodeBits(c.Codec, &c.previousKnown, 16)
		}
		anchor.Known = c.previousKnown
	}
	c.CodeMasked(&anchor.Bits, anchor.GetMask())
}

func (c *Codec) codeEarlierAnchor(repeats *Repeats) {
	if c.CodeFlag(repeats.AnchorDigest != 0) {
		bitstream.CodeBits(c.Codec, &repeats.AnchorDigest, digestWidth)
	}
}

// codeTrends writes or reads brokenTrends. DetailMinimal holds only whether all of them are broken.
func (c *Codec) codeTrends(brokenTrends *Trends, detail Detail) {
	if c.CodeFlag(*brokenTrends == AllTrends) {
		*brokenTrends = AllTrends
	} else if detail > DetailMinimal {
		bitstream.CodeBits(c.Codec, brokenTrends, trendsWidth)
	}
}

func (c *Codec) codeDetectors(layout Layout, position *Position) {
	if position.TieCount <= 1 {
		position.Detectors.FirstRow = uint16(position.Anchor.Bits)
		return
	}
	if layout.Class == Unordered && !layout.HasStableCursors() && !c.IsRankShort {
		bitstream.CodeBits(c.Codec, &position.Detectors.Predecessor, neighborWidth)
	}
	if !position.HasIDTrend() {
		c.codeExtreme(&position.Detectors.Extreme)
	}
	if firstRow := &position.Detectors.FirstRow; layout.Class == Unordered && !position.HasIDTrend() && !c.IsRankShort && !c.IsFormat3 {
		bitstream.CodeBits(c.Codec, firstRow, neighborWidth)
	}
}

func (c *Codec) codeExtreme(extreme *uint32) {
	mask, value := uint64(1<<32-1), uint64(*extreme)
	if c.IsRankShort {
		mask &^= 1<<ShortRankShift - 1
	}
	c.CodeMasked(&value, mask)
	*extreme = uint32(value)
}

// CodeHistory writes or reads the newest maxLength fingerprints of history. If isLengthShared, a reader knows maxLength
// too, and a history of that length takes one bit more than its fingerprints.
func (c *Codec) CodeHistory(history *History, maxLength int, isLengthShared bool) {
	const fingerprintsPerWord = 32 / FingerprintWidth
	kept := history.Truncate(maxLength)
	length := int64(len(kept))
	if isLengthShared && c.CodeFlag(len(kept) == maxLength) {
		length = int64(maxLength)
	} else {
		c.CodeCount(&length, MaxHistoryLength)
	}
	fingerprints := make([]byte, length)
	copy(fingerprints, kept)
	for rest := fingerprints; len(rest) > 0; {
		word, count := uint32(0), min(len(rest), fingerprintsPerWord)
		for _, fingerprint := range rest[:count] {
			word = word<<FingerprintWidth | uint32(fingerprint)
		}
		bitstream.CodeBits(c.Codec, &word, count*FingerprintWidth)
		for index := count - 1; index >= 0; index, word = index-1, word>>FingerprintWidth {
			rest[index] = byte(word) & (1<<FingerprintWidth - 1)
		}
		rest = rest[count:]
	}
	*history = History(fingerprints)
}
