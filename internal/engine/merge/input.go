package merge

import "github.com/fedsearch/fedsearch/internal/engine/position"

// input is the merge's side of one source's stream.
type input struct {
	// batch is nil until the first one is loaded. offset and matchIndex locate its next row and its next match.
	batch              *position.Batch
	offset, matchIndex int
	// rowCount and matchCount count what the Walk consumed. requestedRows is how far its demands reach.
	rowCount, matchCount, requestedRows int64
	// requestedKey is the Demand.EndKey of the last demand.
	requestedKey position.Key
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
	return i.batch.CountRows() - i.offset
}

// countRowsBeforeMatch returns the number of buffered rows that precede the next buffered match, if any.
func (i *input) countRowsBeforeMatch() (rowCount int, hasMatch bool) {
	if i.batch == nil || i.matchIndex == len(i.batch.Matches) {
		return i.countBufferedRows(), false
	}
	return i.batch.Matches[i.matchIndex].Index - i.offset, true
}

func (i *input) setBatch(batch *position.Batch) {
	i.batch = batch
	i.offset = 0
	i.matchIndex = 0
}
