package merge

import "github.com/fedsearch/fedsearch/api"

// A full token rounds the bounds down, and drops cursors and the continuations that a key replaces. That can undo all
// that a page has scanned. So a page without a row ends at its limits only if its token starts later than the page did.

// scanStart is where a state starts to read: the least head of the sources that are available.
type scanStart struct {
	head  Head
	index int
}

func (m *timeMerge) findScanStart(state *State) scanStart {
	least := scanStart{index: -1}
	for index := range state.Sources {
		head := Head{Key: state.Sources[index].Bound, SourceRank: m.heads[index].SourceRank}
		if state.Sources[index].HasRemainingRows() && !m.inputs[index].hasFailed && (least.index < 0 || head.compare(least.head) < 0) {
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
	restored := m.options.RestoreState(m.state)
	if restored == nil {
		return false
	}
	before, after := m.findScanStart(m.start), m.findScanStart(restored)
	if after.index < 0 || after.head.compare(before.head) > 0 {
		return false
	}
	// Within one key, only the continuation of the source that the page has read last is progress.
	least, start := &restored.Sources[after.index], &m.start.Sources[after.index]
	hasMoved := least.Continuation != start.Continuation || least.RescanCount != start.RescanCount
	if after.index == m.state.Turn && hasMoved && (least.Continuation.Position != "" || least.IsStalled) {
		return false
	}
	m.page.StopReason, m.scannedRows = "", min(m.scannedRows, 1)
	for index := range m.inputs {
		m.inputs[index].replyCount, m.inputs[index].matchlessReplies = 0, 0
	}
	return true
}
