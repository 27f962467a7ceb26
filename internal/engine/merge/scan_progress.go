package merge

import "github.com/fedsearch/fedsearch/api"

// A token rounds the bounds down, and a full one drops cursors and the continuations that a key replaces. That can undo
// all that a page has scanned. So a page without a row ends at its limits only if its token holds some progress.

// scanStart is where a state starts to read: the least head of some available sources.
type scanStart struct {
	head  Head
	index int
}

func (m *timeMerge) findScanStart(state *State, isIncluded func(index int) bool) scanStart {
	least := scanStart{index: -1}
	for index := range state.Sources {
		head := Head{Key: state.Sources[index].Bound, SourceRank: m.heads[index].SourceRank}
		isCandidate := state.Sources[index].HasRemainingRows() && !m.inputs[index].hasFailed && isIncluded(index)
		if isCandidate && (least.index < 0 || head.compare(least.head) < 0) {
			least = scanStart{head: head, index: index}
		}
	}
	return least
}

// extendScan gives a page that has reached a limit of its scan new limits, if its token would make no progress. It
// reports whether it has.
func (m *timeMerge) extendScan() bool {
	if m.page.StopReason != api.StopScanLimit || len(m.page.Rows) > 0 || m.options.RestoreState == nil {
		return false
	}
	m.storePositions()
	if restored := m.options.RestoreState(m.state); restored == nil || m.hasScanProgress(restored) {
		return false
	}
	m.page.StopReason, m.scannedRows = "", min(m.scannedRows, 1)
	for index := range m.inputs {
		m.inputs[index].replyCount, m.inputs[index].matchlessReplies = 0, 0
	}
	return true
}

// hasScanProgress reports whether restored, the state of the next token, lies beyond the start of the page.
func (m *timeMerge) hasScanProgress(restored *State) bool {
	mayLosePosition := func(index int) bool { return restored.HasFrontier && m.plan.Sources[index].HasRanges }
	for index := range restored.Sources {
		if !mayLosePosition(index) && restored.Sources[index].RowCount > m.start.Sources[index].RowCount {
			return true
		}
	}
	// The rounded bound of a source that keeps its position may precede the whole scan of another.
	isIncluded := func(index int) bool { return mayLosePosition(index) || !mayLosePosition(m.state.Turn) }
	before, after := m.findScanStart(m.start, isIncluded), m.findScanStart(restored, isIncluded)
	if after.index < 0 || after.head.compare(before.head) > 0 {
		return true
	}
	// Within one key, only the continuation of the source that the page has read last is progress.
	least, start := &restored.Sources[after.index], &m.start.Sources[after.index]
	hasMoved := least.Continuation != start.Continuation || least.RescanCount != start.RescanCount
	return after.index == m.state.Turn && hasMoved && (least.Continuation.Position != "" || least.IsStalled)
}
