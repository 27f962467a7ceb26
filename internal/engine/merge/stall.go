package merge

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Every walk ends or is refused. State.StallCost sums the batches without a row over consecutive pages, and the source
// that takes it beyond a bound fails. The bound is not in the token, so a raised one continues the same bookmark.

const (
	// DefaultMaxEmptyReplies is the default of the setting max_empty_replies. It takes 625 pages to reach.
	DefaultMaxEmptyReplies = 10_000
	// MaxStallCost bounds State.StallCost.
	MaxStallCost = 1<<32 - 1
	// maxSearchCount is the number of searches for the position whose starts alone reach the bound.
	maxSearchCount = 12
	// replayLengthFactor times the full replies up to the position are added to the bound, since replies can be short.
	replayLengthFactor = 32
	// A page that has reached the bound still makes maxLastSearchCount searches, of one replay and maxLastSearchReplies together.
	maxLastSearchCount, maxLastSearchReplies = 3, 256
)

// Stall describes the batches of one source since its last row.
type Stall struct {
	batchCount, searchCount int64
	// hasSearched is true if one of them belongs to a search for the position.
	hasSearched bool
}

// AddBatch extends s, or resets it if batch has a row.
func (s *Stall) AddBatch(batch *iterator.Batch) {
	if batch.RowCount > 0 {
		*s = Stall{}
		return
	}
	s.batchCount++
	s.hasSearched = s.hasSearched || batch.IsSearching
	if batch.StartsSearch {
		s.searchCount++
	}
}

// ComputeCost returns the share of maxCost, the result of ComputeMaxCost, that s has used.
func (s *Stall) ComputeCost(maxCost int64) int64 {
	return s.batchCount + s.searchCount*maxCost/maxSearchCount
}

// ComputeMaxCost returns the bound for a source that is read in replies of window rows, after rowCount rows.
// maxEmptyReplies is zero for the default.
func (s *Stall) ComputeMaxCost(maxEmptyReplies int, rowCount int64, window int) int64 {
	maxCost := int64(cmp.Or(maxEmptyReplies, DefaultMaxEmptyReplies))
	if s.hasSearched {
		maxCost = max(maxCost, DefaultMaxEmptyReplies) + countReplayReplies(rowCount, window)
	}
	return min(maxCost, MaxStallCost-1)
}

// countReplayReplies returns a bound on the replies that lead past rowCount rows.
func countReplayReplies(rowCount int64, window int) int64 {
	return replayLengthFactor * (rowCount / int64(max(window, 1)))
}

// NewError returns the failure of a source whose stall has exceeded its bound.
func (s *Stall) NewError(canExpire bool) *source.Error {
	const advice = "; if the source is healthy, raise its max_empty_replies"
	switch {
	case !s.hasSearched:
		return source.Errorf(api.SourceCursorLoop, "too many consecutive replies held no new row"+advice)
	case canExpire:
		return source.Errorf(api.SourceCursorExpired,
			"repeated searches for the position led to no new row: its cursors expire or its rows move"+advice)
	}
	return source.Errorf(api.SourceChanged, "repeated searches for the position led to no new row: its rows move"+advice)
}

func (s *SourceState) isStalled() bool {
	return s.HasRemainingRows() && (s.IsRecovering || s.IsStalled)
}

// checkProgress returns an error if the source at index has exceeded the bound. A source that the stall of earlier
// pages may belong to gets as many replies as a search does, in case it has been repaired.
func (w *Walk) checkProgress(index int) *source.Error {
	current := &w.inputs[index]
	if current.stall.batchCount < MaxSearchReplies {
		return nil
	}
	cost := current.stall.ComputeCost(w.computeMaxStallCost(index))
	if current.continuesStall || w.scannedRows == 0 {
		cost += w.state.StallCost
	}
	for other := range w.inputs { // Stalled sources share the cost, so the greatest of their bounds applies.
		if (other == index || w.state.Sources[other].isStalled()) && cost <= w.computeMaxStallCost(other) {
			return nil
		}
	}
	maxReplies := maxLastSearchReplies + countReplayReplies(w.state.Sources[index].RowCount, w.plan.Sources[index].Window)
	if stall := &current.stall; stall.hasSearched && stall.searchCount <= maxLastSearchCount && stall.batchCount < maxReplies {
		w.isUninterruptible = true // The source may have been repaired, so a search of any depth gets to its end.
		return nil
	}
	w.refusedStallCost = min(cost, MaxStallCost)
	return current.stall.NewError(w.plan.Sources[index].CanExpire)
}

// trackStall records batch, the current one of the source at index. The cost of earlier pages ends with the last stall that it
// may belong to, although the new row may wait for those of other sources.
func (w *Walk) trackStall(index int, batch *iterator.Batch) {
	current := &w.inputs[index]
	current.stall.AddBatch(batch)
	if !current.continuesStall || batch.RowCount == 0 && !batch.IsLast {
		return
	}
	current.continuesStall = false
	hasOtherStall := slices.ContainsFunc(w.inputs, func(other input) bool { return other.continuesStall })
	if !hasOtherStall && (current.countBufferedRows() > 0 || batch.IsLast) {
		w.state.StallCost = 0
	}
}

func (w *Walk) computeMaxStallCost(index int) int64 {
	maxEmptyReplies, state, stall := 0, &w.state.Sources[index], w.inputs[index].stall
	if w.options.GetMaxEmptyReplies != nil {
		maxEmptyReplies = w.options.GetMaxEmptyReplies(index)
	}
	stall.hasSearched = stall.hasSearched || state.IsRecovering
	return stall.ComputeMaxCost(maxEmptyReplies, state.RowCount, w.plan.Sources[index].Window)
}

// storeStallCost sets the cost in next, the state after the page in progress.
func (w *Walk) storeStallCost(next *State) {
	var addedCost int64
	isUnresolved := false
	for index := range w.inputs {
		current := &w.inputs[index]
		if current.stall.batchCount > 0 {
			addedCost = max(addedCost, current.stall.ComputeCost(w.computeMaxStallCost(index)))
		}
		isUnresolved = isUnresolved || current.continuesStall && (current.hasFailed || current.replyCount == 0)
	}
	switch {
	case w.refusedStallCost > 0: // The next pages pass the source over without that many replies.
		next.StallCost = w.refusedStallCost
	case w.scannedRows == 0 || w.page.StopReason == api.StopRecovering:
		next.StallCost = min(next.StallCost+addedCost, MaxStallCost)
	case !isUnresolved:
		next.StallCost = 0
	}
}
