package legacy

import "github.com/fedsearch/fedsearch/internal/engine/iterator"

func (r *bitReader) readFormat2Position(method *iterator.Method, target *position, detail int) {
	if method.HasKey {
		r.readFormat2Ties(method, target, detail)
	} else {
		r.readKeylessAnchor(method, target, detail)
	}
	if detail >= detailGuarded && method.Class != iterator.ClassKeyset {
		r.readFormat2Guard(method, target)
	} else if !method.HasKey {
		target.discardTrends()
	}
	if detail >= detailHinted && r.ReadBool() {
		r.readFormat2Hint(method, target, detail)
	}
}

func (r *bitReader) readFormat2Ties(method *iterator.Method, target *position, detail int) {
	const restartCountWidth = 2
	target.key = r.readKey()
	if r.ReadBool() {
		target.repeats = repeats{rowCount: maxCount, restartCount: int64(r.ReadBits(restartCountWidth))}
	}
	target.tieCount = r.readTieCount()
	mayHaveID := detail == detailFull || detail > detailMinimal && method.Class == iterator.ClassSeekable
	if target.tieCount > 0 && (!mayHaveID || !r.readLastID(target)) {
		target.anchor = r.readSignature(keyedAnchorNibbles)
	}
	target.tail = tailState(r.ReadBits(tailWidth))
	if target.tieCount == 1 {
		target.tieDigest = uint32(target.anchor.bits) & digestMask
	}
}

func (r *bitReader) readFormat2Guard(method *iterator.Method, target *position) {
	const shortRepliesWidth, lastReplyWasShort = 2, 2
	target.repeats.anchorDigest = r.readOptional(digestWidth)
	if method.HasKey && target.tieCount > 1 {
		target.tieDigest = uint32(r.ReadBits(digestWidth))
	}
	if method.Class == iterator.ClassSeekable {
		r.readRangeEstimates(target)
		if r.ReadBits(shortRepliesWidth) == lastReplyWasShort {
			r.ReadCount(maxCount) // The length of that reply.
		}
	}
	r.readTrends(target, detailGuarded)
	r.readDetectors(method, target)
}

func (r *bitReader) readFormat2Hint(method *iterator.Method, target *position, detail int) {
	var decoded hint
	var made progress
	if method.Class == iterator.ClassSeekable {
		decoded.origin = r.readKey()
	}
	hasProgress := r.ReadBool()
	if hasProgress {
		made = r.readFormat2Progress()
	}
	if method.IsAddressable() {
		r.readCursorAndSkip(method, &decoded, target.rowCount, !made.isReplaying)
	} else {
		decoded.cursor = r.readCursor()
		if hasProgress || detail == detailFull {
			r.readCursor() // The cursor at the position only saves a request.
		}
		decoded.skipCount = r.readSigned()
	}
	target.setHint(decoded, made)
}

func (r *bitReader) readFormat2Progress() (made progress) {
	const replayFlagCount = 3
	if r.readStall() {
		r.ReadBool()
	}
	r.skipCandidate()
	if made.isReplaying = r.ReadBool(); made.isReplaying {
		r.skipPassedTies(replayFlagCount)
		r.readHistory()
		r.ReadBool()
		r.ReadCount(maxCount) // The shift of a moved anchor.
	}
	return made
}
