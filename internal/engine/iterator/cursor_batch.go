package iterator

import (
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// cursorResumer is the Resumer of a cursorReader. It has a checkpoint after every row.
type cursorResumer struct {
	contract *Contract
	// start precedes rows, and following holds the rows that are known after them.
	start           proof
	rows, following []ScannedRow
	// startHint and endHint lead to the points before and after rows.
	startHint, endHint cursorHint
	// buffer holds the cursors, and firstOffset of its rows precede rows.
	buffer      rowBuffer
	firstOffset int
	// storesFollowing is true if the hints hold a followingReply.
	storesFollowing bool
	// latest follows the first latestCount rows. It makes a series of ascending calls take linear time.
	latest      proof
	latestCount int
}

// newResumer returns the resumer of the rows of the buffer from cut up to end.
func (r *cursorReader) newResumer(cut, end int) *cursorResumer {
	return &cursorResumer{
		contract: r.contract, start: r.proof.clone(), rows: r.buffer.rows[cut:end], following: r.buffer.rows[end:],
		startHint: r.hint, endHint: r.hint, buffer: r.buffer, firstOffset: cut,
	}
}

// getProof returns the proof after the first rowCount rows. It is valid until the next call, and must not be changed.
func (c *cursorResumer) getProof(rowCount int) proof {
	if rowCount == 0 {
		return c.start
	}
	if c.latest == nil || rowCount < c.latestCount {
		c.latest, c.latestCount = c.start.clone(), 0
	}
	if rowCount > c.latestCount {
		following := c.following
		if rowCount < len(c.rows) {
			following = c.rows[rowCount:]
		}
		c.latest.consumeRows(c.rows[c.latestCount:rowCount], following)
		c.latestCount = rowCount
	}
	return c.latest
}

// getHint returns the last cursor that is stable, or from which a resume reads enough consumed rows again to verify
// position, which follows the first rowCount rows.
func (c *cursorResumer) getHint(position proof, rowCount int) cursorHint {
	base := cursorHint{from: c.startHint.from, estimates: c.startHint.estimates}
	if c.contract.HasStableCursors() {
		base.cursor = source.NewCursor(c.rows[rowCount-1].Cursor)
		return base
	}
	return c.buffer.getHint(base, c.firstOffset+rowCount, countOverlapRows(c.contract, position, &base))
}

func (c *cursorResumer) GetContinuation(rowCount int) (_ Checkpoint, isFound bool) {
	position, hint := c.getProof(rowCount), c.endHint
	switch rowCount {
	case len(c.rows):
	case 0:
		hint = c.startHint
		hint.stall = stall{}
	default:
		hint = c.getHint(position, rowCount)
	}
	hint.trimPageEnd(len(c.buffer.rows)-c.firstOffset-rowCount, rowCount)
	if c.storesFollowing {
		hint.estimates.following = c.buffer.findFollowingReply(c.firstOffset + rowCount)
	}
	return Checkpoint{RowCount: rowCount, Continuation: encodeContinuation(c.contract, position, hint)}, true
}

// newEmptyBatch returns the batch of a step that has changed only how the position is reached.
func (r *cursorReader) newEmptyBatch() (*Batch, error) {
	batch := &Batch{
		LowerBound: r.lowerBound, IsSearching: r.hint.stage != stageNone, IsStalled: r.isStalled(),
		Resumer: &cursorResumer{contract: r.contract, start: r.proof.clone(), startHint: r.hint, endHint: r.hint},
	}
	if batch.IsSearching {
		batch.SearchRowCount = max(r.hint.skip, 0)
	}
	return batch, nil
}

// buildBatch returns the batch of the rows of resumer, which start at the index start of reply and follow earlier.
func (r *cursorReader) buildBatch(reply *Reply, resumer *cursorResumer, start int, earlier []ScannedRow) *Batch {
	startKey := r.lowerBound
	batch := &Batch{RowCount: len(resumer.rows), Resumer: resumer, Rows: r.assignKeys(resumer.rows, earlier)}
	batch.LowerBound = r.lowerBound
	if batch.RowCount == 0 {
		return batch
	}
	repeats := r.proof.listRepeats(resumer.rows)
	batch.Matches, batch.UnreadRows = reply.cutMatches(start, start+batch.RowCount)
	for index := range batch.Matches {
		match := &batch.Matches[index]
		match.MayRepeat = match.MayRepeat || repeats != nil && repeats[match.Index]
		if r.usesKeys() {
			match.Key, match.LacksKey = batch.Rows[match.Index].Key, match.LacksKey || !match.Key.HasValue()
			// A row that comes again with the ties of the position may lead the stream, and must not delay the rows after it.
			match.IsKeyUnreadable = match.IsKeyUnreadable || match.LacksKey && match.MayRepeat && match.Key == startKey
		}
	}
	for index := range batch.UnreadRows {
		row := &batch.UnreadRows[index]
		row.MayRepeat = row.MayRepeat || repeats != nil && repeats[row.Index]
	}
	last := len(batch.Rows) - 1
	if last > 0 && r.usesKeys() && batch.Rows[0].Key.HasValue() && batch.Rows[last].Key.HasValue() {
		batch.Spacing = max(float64(batch.Rows[last].Key.Major-batch.Rows[0].Key.Major)/float64(last), 1)
	}
	return batch
}

// usesKeys reports whether a key orders the stream.
func (r *cursorReader) usesKeys() bool { return r.contract.HasKey || r.contract.isTimeOrder() }

// assignKeys returns rows with keys that never decrease, and sets lowerBound to the last. A row without a key takes
// that of the row before it.
func (r *cursorReader) assignKeys(rows, earlier []ScannedRow) []ScannedRow {
	if !r.usesKeys() || len(rows) == 0 {
		return rows
	}
	for _, row := range slices.Backward(earlier) {
		if row.Key != FirstKey && rows[0].Key == FirstKey && row.Key.Compare(r.lowerBound) > 0 {
			r.lowerBound = row.Key
		}
		if row.Key != FirstKey {
			break
		}
	}
	assigned := rows
	for index := range rows {
		if rows[index].Key.Compare(r.lowerBound) >= 0 {
			r.lowerBound = rows[index].Key
			continue
		}
		if &assigned[0] == &rows[0] {
			assigned = slices.Clone(rows)
		}
		assigned[index].Key, assigned[index].IsKeyInherited = r.lowerBound, lacksKey(rows[index])
	}
	return assigned
}

// toSourceError returns the failure that a proof has reported.
func toSourceError(err error) *source.Error {
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure {
		return failure
	}
	return source.Errorf(api.SourceInvalidResponse, "%v", err)
}
