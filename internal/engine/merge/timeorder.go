package merge

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// Head orders the rows of different sources in a time order. Rows of one source keep that source's order.
type Head struct {
	Key iterator.Key
	// SourceRank is the source's index in the order "oldest" and counts from the other end in "newest", so that
	// one order is the reverse of the other.
	SourceRank int
}

func (k Head) compare(other Head) int {
	return cmp.Or(k.Key.Compare(other.Key), cmp.Compare(k.SourceRank, other.SourceRank))
}

// timeMerge is a Walk's page in a time order.
type timeMerge struct {
	*Walk
	// heads holds, for each source, the key of its next match if that is buffered, and otherwise a lower bound.
	// A source is read only when its head is the least, so a source that cannot reach the page is never asked.
	heads []Head
	// startKey is the first of the page's least heads that has a value, and middleKey that at half of its rows.
	startKey, middleKey iterator.Key
	// learned holds the inputs' counts that the estimates include.
	learned []consumption
	// hasLostRows is true once a source on which State.Horizon may count has failed.
	hasLostRows bool
}

type consumption struct{ rowCount, matchCount int64 }

// mergeByTime fills the page with the matches of least key.
func (w *Walk) mergeByTime() error {
	w.state.raiseBounds()
	sourceCount := len(w.inputs)
	merge := timeMerge{Walk: w, heads: make([]Head, sourceCount), learned: make([]consumption, sourceCount)}
	for index := range w.inputs {
		merge.heads[index] = Head{Key: w.state.Sources[index].Bound, SourceRank: getSourceRank(w.plan.Order, index, sourceCount)}
		merge.learned[index] = consumption{w.inputs[index].rowCount, w.inputs[index].matchCount}
		if state := &w.state.Sources[index]; !state.HasSeekKey && state.Continuation.Position == "" && w.inputs[index].batch == nil {
			state.SeekKey, state.HasSeekKey = state.Continuation.Key, true
		}
		merge.seekMatch(index)
	}
	merge.setSiteHorizon()
	merge.forecastHeads()
	for !w.isPageFinished() || merge.extendScan() {
		index := merge.findLeastHead()
		if index < 0 {
			w.page.StopReason = api.StopUnavailable
			break
		}
		if !merge.startKey.HasValue() {
			merge.startKey = merge.heads[index].Key
		}
		if len(w.page.Rows) == w.pageSize/2 {
			merge.middleKey = merge.heads[index].Key
		}
		if err := merge.advance(index); err != nil {
			return err
		}
	}
	merge.updateEstimates()
	merge.storeHorizon()
	if !w.state.HasFirstWatermark {
		w.state.FirstWatermark = w.state.Watermark.Key
		w.state.HasFirstWatermark = true
	}
	return nil
}

func (m *timeMerge) isAvailable(index int) bool {
	return m.state.Sources[index].Status == Active && !m.inputs[index].hasFailed
}

// findLeastHead returns the index of the available source with the least head, or -1.
func (m *timeMerge) findLeastHead() int {
	least := -1
	for index := range m.heads {
		if (least < 0 || m.heads[index].Key.Major <= m.heads[least].Key.Major && m.heads[index].compare(m.heads[least]) < 0) &&
			m.isAvailable(index) {
			least = index
		}
	}
	return least
}

// advance delivers the head of the source at index, or loads it.
func (m *timeMerge) advance(index int) error {
	m.state.Turn = index
	if m.inputs[index].countBufferedRows() > 0 {
		isLate := m.heads[index].compare(m.state.Watermark) < 0
		m.deliverRow(index, isLate || m.inputs[index].getNextMatch().IsMisplaced())
		if !isLate {
			m.state.Watermark = m.heads[index]
		}
		state := &m.state.Sources[index]
		state.HasHead, state.MayRescan = false, false
		state.SeekKey, state.HasSeekKey = iterator.GetKeyAfter(m.heads[index].Key, m.plan.Order == api.OrderNewest)
	} else if err := m.loadBatch(index, m.forecastHeads); err != nil {
		return err
	} else if m.inputs[index].hasFailed {
		m.hasLostRows = m.hasLostRows || m.heads[index].compare(m.start.Watermark) > 0
		m.forecastHeads()
	} else if m.isUninterruptible { // The searches of other sources may have ended meanwhile.
		for other := range m.heads {
			m.seekMatch(other)
		}
	}
	m.seekMatch(index)
	return nil
}

// seekMatch consumes the buffered rows before the next match of the source at index, and updates its head.
func (m *timeMerge) seekMatch(index int) {
	current, state := &m.inputs[index], &m.state.Sources[index]
	if state.Status != Active {
		return
	}
	rowCount, hasMatch := current.countRowsBeforeMatch()
	m.skipRows(index, rowCount)
	for hasMatch && m.hasArrivedBehind(index) {
		m.page.HasWithheldRows = m.page.HasWithheldRows || current.getNextMatch().IsWithheld
		current.matchIndex++
		current.matchCount++
		rowCount, hasMatch = current.countRowsBeforeMatch()
		m.skipRows(index, rowCount)
	}
	if !hasMatch && m.isLastBatch(index) {
		m.markExhausted(index)
		return
	}
	switch batch := current.batch; {
	case hasMatch:
		m.heads[index].Key = current.getNextMatch().Key
	case batch != nil && batch.RowCount > 0 && batch.LowerBound == m.heads[index].Key:
	case batch != nil && batch.LowerBound.Compare(m.heads[index].Key) > 0:
		m.heads[index].Key = batch.LowerBound
	default:
		return
	}
	state.Bound, state.MaxBound = m.heads[index].Key, iterator.FirstKey
	state.HasHead = hasMatch
}

// hasArrivedBehind reports whether the next buffered row of the source at index has arrived behind the position. A source that
// has consumed no row stands at getIdleHead, and had no row before its bound when it was last read.
func (m *timeMerge) hasArrivedBehind(index int) bool {
	match := m.inputs[index].getNextMatch()
	head := Head{Key: match.Key, SourceRank: m.heads[index].SourceRank}
	bound := m.state.Sources[index].Bound // With LastKey it may be that of a deferred row, which match follows.
	return m.start.Sources[index].RowCount == 0 && !match.LacksKey && bound != iterator.LastKey &&
		head.Key.Compare(bound) < 0 && head.compare(m.state.getIdleHead()) < 0
}

// getIdleHead returns the position of a source that has consumed no row. Later pages need not read that source, so a row that
// follows the first page may have arrived ahead of the reader.
func (s *State) getIdleHead() Head {
	if s.HasFirstWatermark {
		return Head{Key: s.FirstWatermark}
	}
	return s.Watermark
}

// GetStart returns where the stream of the source at index starts. If canSeek, a source that has consumed no row skips
// those that have arrived behind the position.
func (s *State) GetStart(index int, canSeek bool) iterator.Start {
	current := &s.Sources[index]
	start := current.GetStart()
	// Rows without a time may lead the source once it has others.
	if !canSeek || current.RowCount > 0 || current.IsStalled || current.Bound == iterator.LastKey {
		return start
	}
	key := slices.MinFunc([]iterator.Key{current.Bound, s.getIdleHead().Key}, iterator.Key.Compare)
	if key.HasValue() && key.Compare(current.Continuation.Key) > 0 {
		start.Continuation = iterator.Continuation{Key: key}
	}
	return start
}
