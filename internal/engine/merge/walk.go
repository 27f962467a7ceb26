package merge

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The limits that end a page early. All of them count what the merge consumed, so every node stops at the same row.
const (
	// MaxPageBytes is the size of the rows at which a page ends with size_limit.
	MaxPageBytes = 4 << 20
	// MaxScannedRows is the number of rows, matching or not, at which a page ends with scan_limit.
	MaxScannedRows = 120_000
	// MaxMatchlessReplies is the number of one source's consecutive round trips without a match that does the same.
	MaxMatchlessReplies = 16
	// MaxReplies is the number of one source's replies that does the same, unless its Source.MaxReplies is set.
	MaxReplies = 1024
)

// Options configures a Walk.
type Options struct {
	// AllowIncomplete passes over a source that fails. Otherwise the page fails with a *SourceError.
	AllowIncomplete bool
	// ReadAhead, if positive, is the number of rows beyond each page that are requested, in whole source pages.
	ReadAhead int
	// IsCheckpointDue, if set, is called before each reply that a page needs, and true ends the page with scan_limit. Such a
	// page cannot be reproduced, so only an export sets it.
	IsCheckpointDue func() bool
	// CanStore reports whether the token of state keeps the cursors of the sources at indexes. A page ends in the middle of a
	// search only then. If it is nil, every token does.
	CanStore func(state *State, indexes []int) bool
	// RestoreState, if set, returns state as a token holds it, or nil if none can. Only a Walk of one page sets it.
	RestoreState func(state *State) *State
	// GetMaxEmptyReplies, if set, returns that setting of the source at index, or zero for the default.
	GetMaxEmptyReplies func(index int) int
	// GetSiteShare is nil unless a source is behind a gateway. It returns the share of the sources that are at the site of the
	// source at index, or zero if that is read directly.
	GetSiteShare func(index int) float64
	// AllowsWithholding sends gateways an iterator.PageLimit. The caller then checks Page.HasWithheldRows.
	AllowsWithholding bool
}

// Row is one delivered row.
type Row struct {
	SourceIndex int
	*iterator.Match
	IsLate, MayRepeat bool
}

// SourceError is the error of the source at SourceIndex.
type SourceError struct {
	SourceIndex int
	Err         *source.Error
}

func (f *SourceError) Error() string { return f.Err.Error() }

// Page is the result of Walk.NextPage.
type Page struct {
	Rows       []Row
	StopReason api.StopReason
	// Failures lists the sources that the Walk has passed over.
	Failures []SourceError
	// UnverifiedIndexes lists the sources with a key whose position the page has accepted without proof.
	UnverifiedIndexes []int
	// UnreadCounts counts the consumed rows that do not match. It omits those of the sources at InexactUnreadIndexes
	// that an earlier page may have counted.
	UnreadCounts         source.UnreadCounts
	InexactUnreadIndexes []int
	// HasWithheldRows is true if the page has consumed a match without its content. It must then be merged again.
	HasWithheldRows bool
	// Next is the state after Rows. It is valid until the next call of Walk.NextPage.
	Next *State
}

// Walk produces consecutive pages from a state.
type Walk struct {
	// plan is storedPlan with what the Walk has guessed or learned about the filters of gateways. The slots follow storedPlan.
	plan, storedPlan *Plan
	// start is never changed.
	start, state *State
	reader       iterator.BatchReader
	options      Options
	inputs       []input
	// isSlotless is the result of ListSlotless for state.
	isSlotless []bool

	// The remaining fields describe the page in progress.
	page                             Page
	pageSize, byteCount, scannedRows int
	// missCount counts the times that the merge needed a row that no forecast had asked for.
	missCount int
	// siteGoal is set in a time order, without its MatchCount. Unchanged sources fill the page up to provenHorizon.
	siteGoal      iterator.Goal
	provenHorizon iterator.Key
	// endRate is that of the last forecast. forecast_ends.go defines it.
	endRate float64
	// isUninterruptible is true once a token has proved too small for the progress of a search.
	isUninterruptible bool
	// refusedStallCost is the cost at which checkProgress has refused a source, or zero.
	refusedStallCost int64
}

// NewWalk returns a Walk that starts at state.
func NewWalk(walkPlan *Plan, state *State, reader iterator.BatchReader, options Options) *Walk {
	inputs := make([]input, len(state.Sources))
	for index := range inputs {
		inputs[index].rescanCount = state.Sources[index].RescanCount
	}
	created := &Walk{
		plan: walkPlan, storedPlan: walkPlan, start: state, state: state.Clone(), reader: reader, options: options,
		inputs: inputs, isSlotless: ListSlotless(walkPlan, state),
	}
	created.guessSiteFilters()
	return created
}

// NextPage returns up to pageSize rows. The Walk is unusable after an error or a page that is recovering.
func (w *Walk) NextPage(pageSize int) (Page, error) {
	w.page = Page{Rows: make([]Row, 0, pageSize), Failures: w.page.Failures}
	w.pageSize = pageSize
	w.byteCount = 0
	w.scannedRows = 0
	w.missCount = 0
	for index := range w.inputs {
		w.inputs[index].replyCount = 0
		w.inputs[index].matchlessReplies = 0
		w.inputs[index].stall = Stall{}
		w.inputs[index].continuesStall = w.state.StallCost > 0 && w.state.Sources[index].isStalled()
	}
	fillPage := w.mergeByTime
	if w.plan.Order == api.OrderInterleave {
		fillPage = w.interleave
	}
	if err := fillPage(); err != nil {
		return Page{}, err
	}
	if w.page.StopReason == api.StopRecovering {
		w.storeStallCost(w.page.Next)
		return Page{StopReason: api.StopRecovering, Failures: w.page.Failures, UnverifiedIndexes: w.page.UnverifiedIndexes, Next: w.page.Next}, nil
	}
	w.storePositions()
	w.storeStallCost(w.state)
	w.state.LimitedScanRows = 0
	if w.page.StopReason == api.StopScanLimit && w.scannedRows < MaxScannedRows && len(w.inputs) > 1 {
		w.state.LimitedScanRows = max(w.scannedRows, 1)
	}
	if w.state.IsAtEnd() {
		w.page.StopReason = api.StopEnd
	}
	w.page.Next = w.state
	return w.page, nil
}

// IsAtEnd reads on after the last page, and reports whether it can show that no row follows. The Walk is unusable afterwards, but
// that page stays valid.
func (w *Walk) IsAtEnd() (bool, error) {
	w.state = w.state.Clone()
	w.isUninterruptible = true
	page, err := w.NextPage(1)
	return len(page.Rows) == 0 && page.StopReason == api.StopEnd, err
}

// storePositions brings the positions of the state up to the rows consumed.
func (w *Walk) storePositions() {
	for index := range w.inputs {
		w.inputs[index].storeContinuation(&w.state.Sources[index])
	}
}

func (w *Walk) canStore(state *State, indexes ...int) bool {
	w.isUninterruptible = w.isUninterruptible || w.options.CanStore != nil && !w.options.CanStore(state, indexes)
	return !w.isUninterruptible
}

// isPageFinished reports whether the page has ended, and records why.
func (w *Walk) isPageFinished() bool {
	switch {
	case w.page.StopReason != "":
	case len(w.page.Rows) == w.pageSize:
		w.page.StopReason = api.StopPageFull
	case w.byteCount >= MaxPageBytes:
		w.page.StopReason = api.StopSizeLimit
	case w.scannedRows >= MaxScannedRows:
		w.page.StopReason = api.StopScanLimit
	}
	return w.page.StopReason != ""
}

// isLastBatch reports whether no row follows the buffered rows of the source at index.
func (w *Walk) isLastBatch(index int) bool {
	if batch := w.inputs[index].batch; batch != nil {
		return batch.IsLast
	}
	return w.state.Sources[index].AtEnd
}

func (w *Walk) markExhausted(index int) {
	w.inputs[index].setBatch(nil)
	current := &w.state.Sources[index]
	*current = SourceState{Status: Exhausted, RowCount: current.RowCount}
}

// skipRows consumes rowCount buffered rows of the source at index.
func (w *Walk) skipRows(index, rowCount int) {
	w.countUnreadRows(index, rowCount)
	w.inputs[index].offset += rowCount
	w.inputs[index].rowCount += int64(rowCount)
	w.state.Sources[index].RowCount += int64(rowCount)
	w.scannedRows += rowCount * (1 + w.plan.Sources[index].ExtraRowCost)
}

// countUnreadRows adds the next rowCount buffered rows of the source at index to the page.
func (w *Walk) countUnreadRows(index, rowCount int) {
	current := &w.inputs[index]
	if current.batch == nil || len(current.batch.UnreadRows) == 0 {
		return
	}
	isExact := !w.state.Sources[index].IsRestarted && !w.state.Sources[index].MayRescan &&
		current.batch.CountUnreadRows(&w.page.UnreadCounts, current.offset, current.offset+rowCount)
	if !isExact && !slices.Contains(w.page.InexactUnreadIndexes, index) {
		w.page.InexactUnreadIndexes = append(w.page.InexactUnreadIndexes, index)
	}
}

// deliverRow consumes the next buffered row of the source at index, which is a match.
func (w *Walk) deliverRow(index int, isLate bool) {
	current := &w.inputs[index]
	match := &current.batch.Matches[current.matchIndex]
	row := Row{SourceIndex: index, Match: match, IsLate: isLate, MayRepeat: match.MayRepeat || w.state.Sources[index].IsRestarted}
	current.matchIndex++
	current.matchCount++
	w.skipRows(index, 1)
	w.page.Rows, w.page.HasWithheldRows = append(w.page.Rows, row), w.page.HasWithheldRows || match.IsWithheld
	w.byteCount += len(match.ID) + len(match.Fields)
	w.state.RowOffset++
}

// loadBatch replaces the consumed batch of the source at index. Instead it may end the page or pass the source
// over. If the source's demands are all served, it calls forecast.
func (w *Walk) loadBatch(index int, forecast func()) error {
	current := &w.inputs[index]
	if err := w.checkProgress(index); err != nil {
		return w.skipFailedSource(index, err)
	}
	if w.needsRecoveringPage(index) {
		return w.interruptPage()
	}
	hasUsedReplies := current.matchlessReplies >= MaxMatchlessReplies || int(current.replyCount) >= cmp.Or(w.plan.Sources[index].MaxReplies, MaxReplies)
	isCheckpointDue := w.options.IsCheckpointDue != nil && w.options.IsCheckpointDue()
	if (hasUsedReplies || isCheckpointDue) && !w.isUninterruptible {
		w.storePositions()
		if !w.state.Sources[index].IsStalled || w.canStore(w.state, index) {
			w.page.StopReason = api.StopScanLimit
			return nil
		}
	}
	batch, err := w.reader.ReadBatch(index)
	if batch == nil && err == nil {
		w.missCount++
		forecast()
		w.request(index, iterator.Demand{MinRowCount: 1})
		batch, err = w.reader.ReadBatch(index)
	}
	if err != nil {
		return w.skipFailedSource(index, err)
	}
	w.acceptBatch(index, batch)
	w.anticipateRecovery(index)
	return nil
}

func (w *Walk) acceptBatch(index int, batch *iterator.Batch) {
	current := &w.inputs[index]
	current.storeContinuation(&w.state.Sources[index]) // The next checkpoint may lie beyond the page.
	current.setBatch(batch)
	w.learnSiteFilter(index, batch)
	current.skipRescannedRows()
	current.replyCount++
	w.trackStall(index, batch)
	if batch.IsMatchlessRoundTrip() {
		current.matchlessReplies++
	}
	if batch.IsUnverified && !slices.Contains(w.page.UnverifiedIndexes, index) {
		w.page.UnverifiedIndexes = append(w.page.UnverifiedIndexes, index)
	}
	w.state.Sources[index].HasTimedOut = false
	w.trackRecovery(index, batch)
}

// skipFailedSource leaves the source at index out of the Walk's pages and keeps its position, if err and the options allow.
func (w *Walk) skipFailedSource(index int, err error) error {
	sourceError, isSourceError := errors.AsType[*source.Error](err)
	if !isSourceError {
		return err
	}
	failure := SourceError{SourceIndex: index, Err: sourceError}
	if !w.options.AllowIncomplete {
		return &failure
	}
	w.page.Failures = append(w.page.Failures, failure)
	w.inputs[index].hasFailed, w.state.HasFailures = true, true
	w.state.Sources[index].HasFailed, w.state.Sources[index].HasTimedOut = true, sourceError.Code == api.SourceTimeout
	return nil
}

// request asks for the rows of demand, whose counts start at the source's next row, unless that was done already.
func (w *Walk) request(index int, demand iterator.Demand) {
	current := &w.inputs[index]
	if w.options.ReadAhead > 0 {
		demand = iterator.Demand{MinRowCount: w.roundUpToWindow(index, demand.MinRowCount)}
		demand.ExpectedRowCount = demand.MinRowCount
	} else if w.isAtSite(index) {
		demand = w.widenSiteDemand(index, demand)
	}
	// In "newest" the rows without a time follow those of all sources, so only the end of the walk needs them.
	isPageProven := w.plan.Order == api.OrderNewest && w.pageSize <= w.start.HorizonRowCount
	demand.IsEndUnlikely = isPageProven || w.getEndChance(index, demand.MinRowCount) < maxSourceEndRisk
	passedRowCount := current.rowCount + int64(current.rescanCount)
	demand.MinRowCount += passedRowCount
	demand.MaxRowCount += passedRowCount
	demand.ExpectedRowCount += passedRowCount
	demand.MinMatchCount += current.matchCount
	passesEndKey := current.requestedKey.HasValue() && (!demand.Horizon.HasValue() || demand.Horizon.Compare(current.requestedKey) > 0)
	if demand.MinRowCount > current.requestedRows || passesEndKey {
		current.requestedRows = demand.MinRowCount
		current.requestedKey = demand.Horizon
		w.reader.AddDemand(index, demand)
	}
}
