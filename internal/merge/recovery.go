package merge

import (
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MaxReplayReplies is the number of replies that one page spends on each expired cursor. A position that is
// farther from the start of its source takes recovering pages.
const MaxReplayReplies = 10

// recovery follows the replay of a source whose cursor had expired before the Walk consumed any of its rows.
type recovery struct {
	replyCount int
	// position is the Walk's start position with the newest cursor of the replay. It is nil without a replay.
	position *scan.Position
	// isNew is true if the expiry was discovered by this Walk.
	isNew bool
}

func (w *Walk) trackRecovery(index int, batch *scan.Batch) {
	current, state := &w.inputs[index], &w.state.Sources[index]
	if !batch.CursorExpired && !state.IsRecovering {
		return
	}
	state.IsRecovering = batch.IsReplay
	if current.rowCount == 0 {
		position := batch.GetPosition(0)
		current.recovery.position = &position
		current.recovery.isNew = current.recovery.isNew || batch.CursorExpired
		current.recovery.replyCount++
	}
}

// needsRecoveringPage reports whether the page gives up waiting for the replay of the source at index.
// A Walk that reads ahead has no bookmarked page to reproduce, so it ends its pages with scan_limit instead.
func (w *Walk) needsRecoveringPage(index int) bool {
	return w.state.Sources[index].IsRecovering && w.inputs[index].recovery.replyCount >= MaxReplayReplies && w.options.ReadAhead == 0
}

// anticipateRecovery starts the other replays as soon as that of the source at index turns out to be long.
func (w *Walk) anticipateRecovery(index int) {
	replay := &w.inputs[index].recovery
	if replay.replyCount == 1 && replay.position.Skip >= int64((MaxReplayReplies-1)*w.plan.Sources[index].Window) {
		w.requestReplays()
	}
}

// requestReplays asks for a row of each source that is recovering, and returns their indexes. The cursors of a
// bookmark are equally old, so when one has just been found expired, all the others are tried too.
func (w *Walk) requestReplays() (indexes []int) {
	triesAllCursors := false
	for index := range w.inputs {
		triesAllCursors = triesAllCursors || w.inputs[index].recovery.isNew
	}
	for index := range w.inputs {
		current, state := &w.inputs[index], &w.state.Sources[index]
		isUntried := triesAllCursors && current.batch == nil && state.Position.Cursor.Valid && w.plan.Sources[index].CursorType == source.CursorOpaque
		if state.IsOwed() && !current.hasFailed && current.rowCount == 0 && (state.IsRecovering || isUntried) {
			indexes = append(indexes, index)
			w.request(index, scan.Demand{MinRows: 1})
		}
	}
	return indexes
}

// buildRecoveringPage discards the rows merged so far and keeps only the progress of the replays, so that a later
// page has the original rows.
func (w *Walk) buildRecoveringPage() (Page, error) {
	for _, index := range w.requestReplays() {
		if err := w.continueReplay(index); err != nil {
			return Page{}, err
		}
	}
	next := w.start.Clone()
	for index := range w.inputs {
		if position := w.inputs[index].recovery.position; position != nil {
			next.Sources[index].Position = *position
			next.Sources[index].IsRecovering = w.state.Sources[index].IsRecovering
		}
	}
	return Page{StopReason: api.StopRecovering, Next: next}, nil
}

// continueReplay loads batches of the source at index until its replay ends or has used its replies. The failure
// of the source is left to the page that needs its rows.
func (w *Walk) continueReplay(index int) error {
	for w.inputs[index].recovery.replyCount < MaxReplayReplies {
		batch, err := w.reader.Next(index)
		if _, isSourceError := errors.AsType[*source.Error](err); isSourceError {
			return nil
		}
		if batch == nil {
			return err
		}
		if w.acceptBatch(index, batch); !w.state.Sources[index].IsRecovering {
			break
		}
	}
	return nil
}
