package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// The first read of a resume can fail in ways that the token cannot foresee: deletions or insertions have shifted its
// cursor, or its reply is short. In each case the next read, the fallback, is known in advance. A node that has often
// needed it at a source sends it beside the first. Its reply is used only where the reader would have asked for it,
// so no batch depends on that choice. journal/decisions/late-pages.md has the measurements.

// FallbackCause says why a first read does not suffice.
type FallbackCause int

// The causes.
const (
	CauseShift FallbackCause = iota
	CauseShortReply
	// CauseMissingRows stands for insertions before the position, and for a reply that is too short although its limit
	// allowed for a short reply.
	CauseMissingRows
	// FallbackCauseCount is their number, and stands for none.
	FallbackCauseCount
)

// FallbackPolicy decides when a fallback read is sent.
type FallbackPolicy interface {
	// SendsEarly reports whether the fallback for cause, of rowCount rows, is sent beside the first read.
	SendsEarly(cause FallbackCause, rowCount int) bool
	// RecordOutcome is called once the first reply has shown which fallback is needed.
	RecordOutcome(cause FallbackCause)
	// RecordNeed adds weight to the resumes that have needed the fallback for cause.
	RecordNeed(cause FallbackCause, weight float64)
}

// fallbacks is the state of the fallback reads of a cursorReader.
type fallbacks struct {
	// reads holds those that may still be needed, and isSent says which of them are in flight.
	reads  [FallbackCauseCount]*pendingRead
	isSent [FallbackCauseCount]bool
	// isPlanned is true from the first read on, and isOpen until the policy knows its outcome.
	isPlanned, isOpen bool
	// longest is the read for CauseMissingRows, also once it has left reads.
	longest *pendingRead
	// repeatedRowCount is the length of the reply that the next read repeats with a greater limit, or zero.
	repeatedRowCount int
}

// getFallbackPolicy returns nil if no fallback can be sent early.
func (r *cursorReader) getFallbackPolicy() FallbackPolicy {
	if r.contract.GetMaxParallelReads() == 1 {
		return nil
	}
	return r.contract.FallbackPolicy
}

// planFallbacks prepares the fallbacks of head, if that is the first read of a resume.
func (r *cursorReader) planFallbacks(head *pendingRead) {
	planned, policy := &r.fallbacks, r.getFallbackPolicy()
	isFirst := !planned.isPlanned
	planned.isPlanned = true
	if !isFirst || !r.needed.canFallBack || r.hint.isStalled() || r.hint.next.Valid || len(r.readAhead) > 0 {
		return
	}
	longer, longest := r.planLongerReads(head)
	planned.longest = longest
	planned.reads = [...]*pendingRead{CauseShift: r.planShiftedRead(), CauseShortReply: longer, CauseMissingRows: longest}
	planned.isOpen = policy != nil
	for cause, read := range planned.reads {
		if read != nil {
			read.IsFallback = true
			planned.isSent[cause] = planned.isOpen && r.needed.consumedRows > 0 && policy.SendsEarly(FallbackCause(cause), read.Limit)
		}
	}
}

// planShiftedRead returns the read that replaceHint leads to if an offset has shifted, or nil.
func (r *cursorReader) planShiftedRead() *pendingRead {
	shifted := r.hint
	switch {
	case r.contract.CursorType != source.CursorOffset || shifted.index == 0:
		return nil
	case r.canCenterRead():
		shifted.moveTo(r.contract, shifted.index+shifted.skip-r.proof.countOverlapRows()-r.getCenterMargin())
	default:
		shifted.moveTo(r.contract, r.findNearbyIndex())
	}
	read := r.planRead(&shifted, r.needed.missingRows)
	read.Limit = r.clampLimit(r.getMaxLimit())
	return read
}

// selectFallback drops all fallbacks but that for cause, which the first reply has shown. The one for CauseMissingRows
// may follow that for CauseShortReply.
func (r *cursorReader) selectFallback(cause FallbackCause) {
	if r.fallbacks.isOpen {
		r.contract.FallbackPolicy.RecordOutcome(cause)
	}
	r.fallbacks.isOpen = false
	for other := range FallbackCauseCount {
		if other != cause && (cause != CauseShortReply || other != CauseMissingRows) {
			r.fallbacks.reads[other] = nil
		}
	}
}

// takeFallback returns the first fallback that starts where head does, or else head. It drops those that cannot follow.
func (r *cursorReader) takeFallback(head *pendingRead) *pendingRead {
	reads := &r.fallbacks.reads
	cause := slices.IndexFunc(reads[:], func(read *pendingRead) bool {
		return read != nil && read.StartKey == head.StartKey && read.EndKey == head.EndKey && read.Cursor == head.Cursor
	})
	if cause >= 0 {
		head = reads[cause]
	}
	longest := reads[CauseMissingRows]
	if clear(reads[:]); cause == int(CauseShortReply) && longest != head {
		reads[CauseMissingRows] = longest
	}
	return head
}
