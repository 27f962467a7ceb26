package scan

import "github.com/fedsearch/fedsearch/internal/engine/position"

// A long run of ties in no order is replayed at its end. A token has no cursor for its start, so opaque cursors must pass all earlier
// rows. A reader that has entered the run itself keeps that cursor, so that the requests of an export stay linear in its rows.

// minRunStartRows is the number of earlier rows above which a reader keeps that cursor.
const minRunStartRows = 100_000

// runStart holds a hint to the point before the ties with key.
type runStart struct {
	key  position.Key
	hint position.Hint
}

// recordRunStart sets r.runStart if the window holds a row before the ties of the position, which follows its first rowCount rows.
func (r *reader) recordRunStart(rowCount int) {
	s, current := r.stream, &r.position
	if s.Class != position.Ordered || !s.HasKey || s.IsAddressable() || s.rules.OrdersTies(&current.Proof) {
		return
	}
	if int64(rowCount) > current.TieCount && current.RowCount-current.TieCount > minRunStartRows {
		r.runStart = runStart{key: current.Key, hint: r.window.checkpoints.GetHint(int64(rowCount)-current.TieCount, 1)}
	}
}

// replayFromRunStart starts a replay at r.runStart, and reports whether that belongs to a long run of the position. It is tried once.
func (r *reader) replayFromRunStart() bool {
	start, current := r.runStart, &r.position
	r.runStart = runStart{}
	if !start.hint.Cursor.Valid || start.key != current.Key || r.stream.rules.CanRereadTies(&current.Proof) {
		return false
	}
	r.forgetReplies()
	current.Hint = start.hint
	current.Hint.Skip += current.TieCount
	current.Replay = position.Replay{IsActive: true} // It is whole only once it has passed a row before the ties.
	return true
}
