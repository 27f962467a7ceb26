package iterator

import "github.com/fedsearch/fedsearch/internal/source"

// The first read of a resume can fail in two ways that the token cannot foresee: deletions have shifted an offset, or its
// reply is short. In both cases the next read, the fallback, is known in advance. A node that has often
// needed it at a source sends it beside the first. Its reply is used only where the reader would have asked for it,
// so no batch depends on that choice. journal/decisions/late-pages.md has the measurements.

// FallbackCause says why a first read does not suffice.
type FallbackCause int

// The causes.
const (
	CauseShift FallbackCause = iota
	CauseShortReply
	// FallbackCauseCount is their number, and stands for neither.
	FallbackCauseCount
)

// FallbackPolicy decides when a fallback read is sent.
type FallbackPolicy interface {
	// SendsEarly reports whether the fallback for cause is sent beside the first read.
	SendsEarly(cause FallbackCause) bool
	// RecordOutcome is called once the first reply has shown which fallback is needed.
	RecordOutcome(cause FallbackCause)
}

// fallbacks is the state of the fallback reads of a cursorReader.
type fallbacks struct {
	// reads holds those that may still be needed, and isSent says which of them are in flight.
	reads  [FallbackCauseCount]*pendingRead
	isSent [FallbackCauseCount]bool
	// isPlanned is true from the first read on, and isOpen until the policy knows its outcome.
	isPlanned, isOpen bool
	// repeatedRowCount is the length of the reply that the next read repeats with a greater limit, or zero.
	repeatedRowCount int
}

// planFallbacks prepares the fallbacks of head, if that is the first read of a resume.
func (r *cursorReader) planFallbacks(head *pendingRead) {
	planned, policy := &r.fallbacks, r.contract.FallbackPolicy
	isFirst := !planned.isPlanned
	planned.isPlanned = true
	if !isFirst || !r.needed.canFallBack || r.hint.isStalled() || r.hint.next.Valid || len(r.readAhead) > 0 {
		return
	}
	planned.reads[CauseShift], planned.reads[CauseShortReply] = r.planShiftedRead(), r.planLongerRead(head)
	planned.isOpen = policy != nil && r.contract.GetMaxParallelReads() > 1
	for cause, read := range planned.reads {
		if read != nil {
			read.IsFallback = true
			planned.isSent[cause] = planned.isOpen && r.needed.consumedRows > 0 && policy.SendsEarly(FallbackCause(cause))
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

// selectFallback drops all fallbacks but that for cause, which the first reply has shown.
func (r *cursorReader) selectFallback(cause FallbackCause) {
	if r.fallbacks.isOpen {
		r.contract.FallbackPolicy.RecordOutcome(cause)
	}
	r.fallbacks.isOpen = false
	for other := range FallbackCauseCount {
		if other != cause {
			r.fallbacks.reads[other] = nil
		}
	}
}

// takeFallback returns the fallback that starts where head does, or else head. It drops the others.
func (r *cursorReader) takeFallback(head *pendingRead) *pendingRead {
	for _, read := range r.fallbacks.reads {
		if read != nil && read.StartKey == head.StartKey && read.EndKey == head.EndKey && read.Cursor == head.Cursor {
			head = read
		}
	}
	clear(r.fallbacks.reads[:])
	return head
}
