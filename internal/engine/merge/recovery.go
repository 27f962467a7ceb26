package merge

import (
	"cmp"
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MaxSearchReplies is the number of replies that one page spends on the search for each position. A longer search, such as
// the replay after a cursor has expired, takes recovering pages.
const MaxSearchReplies = 10

// recovery follows the search of one source.
type recovery struct {
	replyCount int
	// continuation is the Walk's start position with the newest cursor of the search. isStalled is that of its batch.
	continuation iterator.Continuation
	isStalled    bool
	// remainingRowCount is iterator.Batch.SearchRowCount.
	remainingRowCount int64
	// isNew is true if this Walk started the search.
	isNew bool
}

func (i *input) countSearchReplies() int {
	if i.recovery == nil {
		return 0
	}
	return i.recovery.replyCount
}

func (w *Walk) trackRecovery(index int, batch *iterator.Batch) {
	current, state := &w.inputs[index], &w.state.Sources[index]
	if !batch.IsSearching && !state.IsRecovering {
		return
	}
	isNew := !state.IsRecovering
	state.IsRecovering = batch.IsSearching
	if current.rowCount == 0 {
		current.recovery = cmp.Or(current.recovery, &recovery{continuation: w.start.Sources[index].Continuation})
		if checkpoint, isFound := batch.Resumer.GetContinuation(0); isFound {
			current.recovery.continuation = checkpoint.Continuation
		}
		current.recovery.isStalled = batch.IsStalled && batch.RowCount == 0
		current.recovery.remainingRowCount = batch.SearchRowCount
		current.recovery.isNew = current.recovery.isNew || isNew
		if !batch.IsPipelined {
			current.recovery.replyCount++
		}
	}
}

// needsRecoveringPage reports whether the page gives up waiting for the search of the source at index.
// A Walk that reads ahead has no bookmarked page to reproduce, so it ends its pages with scan_limit instead.
func (w *Walk) needsRecoveringPage(index int) bool {
	current := &w.inputs[index]
	return w.state.Sources[index].IsRecovering && current.countSearchReplies() >= MaxSearchReplies && current.rowCount == 0 &&
		w.options.ReadAhead == 0 && !w.isUninterruptible
}

// anticipateRecovery starts the other searches as soon as that of the source at index turns out to be long.
func (w *Walk) anticipateRecovery(index int) {
	search := w.inputs[index].recovery
	if search != nil && search.replyCount == 1 && search.remainingRowCount >= int64((MaxSearchReplies-1)*w.plan.Sources[index].Window) {
		w.requestSearches()
	}
}

// requestSearches asks for a row of each source that is recovering, and returns their indexes. The cursors of a
// bookmark are equally old, so when one has just been found expired, all the others are tried too.
func (w *Walk) requestSearches() (indexes []int) {
	triesAllCursors := false
	for index := range w.inputs {
		triesAllCursors = triesAllCursors || w.inputs[index].recovery != nil && w.inputs[index].recovery.isNew
	}
	for index := range w.inputs {
		current, state := &w.inputs[index], &w.state.Sources[index]
		isUntried := triesAllCursors && current.batch == nil && state.Continuation.Hint != "" && w.plan.Sources[index].CanExpire
		if state.HasRemainingRows() && !current.hasFailed && current.rowCount == 0 && current.countBufferedRows() == 0 && (state.IsRecovering || isUntried) {
			indexes = append(indexes, index)
			w.request(index, iterator.Demand{MinRowCount: 1})
		}
	}
	return indexes
}

// interruptPage advances all searches, and ends the page as recovering if a token can hold their progress. The rows merged
// so far are then discarded, so that a later page has the original rows. That token depends on every search, so a failed one
// refuses the page or makes it incomplete.
func (w *Walk) interruptPage() error {
	var failures []SourceError
	for _, index := range w.requestSearches() {
		err := w.continueSearch(index)
		switch sourceError, isSourceError := errors.AsType[*source.Error](err); {
		case isSourceError && w.options.AllowIncomplete:
			failures = append(failures, SourceError{SourceIndex: index, Err: sourceError})
		case isSourceError:
			return &SourceError{SourceIndex: index, Err: sourceError}
		case err != nil:
			return err
		}
	}
	next := w.start.Clone()
	var indexes []int
	for index := range w.inputs {
		if search := w.inputs[index].recovery; search != nil {
			next.Sources[index].Continuation, next.Sources[index].IsStalled = search.continuation, search.isStalled
			next.Sources[index].IsRecovering = w.state.Sources[index].IsRecovering
		}
		// A token that dropped another cursor for this progress would need a further search, and so on without an end.
		if w.inputs[index].recovery != nil || next.Sources[index].HasRemainingRows() && next.Sources[index].Continuation.Hint != "" {
			indexes = append(indexes, index)
		}
	}
	if w.canStore(next, indexes...) {
		w.page.StopReason = api.StopRecovering
		w.page.Next = next
		w.page.Failures = append(w.page.Failures, failures...)
	}
	return nil
}

// continueSearch loads batches of the source at index until its search ends or has used its replies.
func (w *Walk) continueSearch(index int) error {
	for w.inputs[index].countSearchReplies() < MaxSearchReplies {
		batch, err := w.reader.ReadBatch(index)
		if batch == nil {
			return err
		}
		w.acceptBatch(index, batch)
		if !w.state.Sources[index].IsRecovering {
			break
		}
	}
	return nil
}
