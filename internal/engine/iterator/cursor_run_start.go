package iterator

// A long run of ties in no order is read again at its end. A token has no cursor for its start, so opaque cursors must
// pass all earlier rows. A reader that has entered the run itself keeps that cursor, so that the requests of an export
// stay linear in its rows.

// runStart holds a hint to the point before the ties with key, which follows rowCount rows.
type runStart struct {
	key      Key
	hint     cursorHint
	rowCount int64
}

// recordRunStart sets r.runStart if the buffer holds a row before the ties of the position, which follows end of its
// rows.
func (r *cursorReader) recordRunStart(end int) {
	contract := r.contract
	if !contract.HasKey || contract.IsAddressable() || contract.seeks() || r.proof.hasStableOrder() {
		return
	}
	if start := findRunStart(r.buffer.rows[:end], r.lowerBound); start > 0 {
		r.runStart = runStart{
			key:      r.lowerBound,
			hint:     r.buffer.getHint(r.hint, start, 1),
			rowCount: r.rowCount - int64(end-start),
		}
	}
}

// searchFromRunStart moves the hint to r.runStart, and reports whether that belongs to a long run of the position. It
// is tried once.
func (r *cursorReader) searchFromRunStart() bool {
	start, tieCount := r.runStart, r.rowCount-r.runStart.rowCount
	r.runStart = runStart{}
	if !start.hint.cursor.Valid || start.key != r.lowerBound || tieCount <= r.proof.countOverlapRows() {
		return false
	}
	r.hint = start.hint
	r.hint.skip, r.hint.stage = r.hint.skip+tieCount, stageBisected
	return true
}
