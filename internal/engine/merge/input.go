package merge

import "github.com/fedsearch/fedsearch/internal/engine/iterator"

// input is the merge's side of one source's stream.
type input struct {
	// batch is nil until the first one is loaded. offset and matchIndex locate its next row and its next match.
	batch              *iterator.Batch
	offset, matchIndex int
	// rescanCount is the number of the stream's next rows that an earlier page has consumed.
	rescanCount int
	// rowCount and matchCount count the rows of the stream that the Walk has passed. requestedRows is how far its demands reach.
	rowCount, matchCount, requestedRows int64
	// checkpointRowCount is the value of rowCount at the source's stored continuation.
	checkpointRowCount int64
	// requestedKey is the Demand.Horizon of the last demand.
	requestedKey iterator.Key
	// recovery is nil unless the source's position had to be sought before the Walk consumed any of its rows.
	recovery *recovery
	// replyCount and matchlessReplies count within the page in progress.
	replyCount, matchlessReplies int32
	stall                        Stall
	// continuesStall is true if the page started with the source stalled, and has loaded none of its rows.
	continuesStall bool
	hasFailed      bool
}

// countBufferedRows returns the number of loaded rows that are not consumed.
func (i *input) countBufferedRows() int {
	if i.batch == nil {
		return 0
	}
	return i.batch.RowCount - i.offset
}

// countRowsBeforeMatch returns the number of buffered rows that precede the next buffered match, if any.
func (i *input) countRowsBeforeMatch() (rowCount int, hasMatch bool) {
	if i.batch == nil || i.matchIndex == len(i.batch.Matches) {
		return i.countBufferedRows(), false
	}
	return i.batch.Matches[i.matchIndex].Index - i.offset, true
}

func (i *input) setBatch(batch *iterator.Batch) {
	i.batch = batch
	i.offset = 0
	i.matchIndex = 0
}

// getNextMatch returns the next buffered match, which must exist.
func (i *input) getNextMatch() *iterator.Match { return &i.batch.Matches[i.matchIndex] }

// skipRescannedRows passes the buffered rows that an earlier page has consumed. A match among them has arrived or changed
// since, and is new.
func (i *input) skipRescannedRows() {
	rowCount, hasMatch := i.countRowsBeforeMatch()
	rowCount = min(rowCount, i.rescanCount)
	i.offset += rowCount
	i.rowCount += int64(rowCount)
	i.rescanCount -= rowCount
	if hasMatch {
		i.rescanCount = 0
	}
}

// storeContinuation brings the continuation of state up to the rows that were consumed of the batch.
func (i *input) storeContinuation(state *SourceState) {
	if i.batch == nil || state.Status != Active {
		return
	}
	isAtBatchEnd := i.offset == i.batch.RowCount
	state.AtEnd = isAtBatchEnd && i.batch.IsLast
	if i.batch.Spacing > 0 {
		state.Spacing = i.batch.Spacing
	}
	if checkpoint, isFound := i.batch.Resumer.GetContinuation(i.offset); isFound {
		state.Continuation = checkpoint.Continuation
		state.IsStalled = isAtBatchEnd && i.batch.IsStalled
		i.checkpointRowCount = i.rowCount - int64(i.offset-checkpoint.RowCount)
	}
	state.RescanCount = int(i.rowCount-i.checkpointRowCount) + i.rescanCount
}
