package merge

import (
	"cmp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
)

// Head orders the rows of different sources in a time order. Rows of one source keep that source's order.
type Head struct {
	Key position.Key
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
	startKey, middleKey position.Key
	// learned holds the inputs' counts that the estimates include.
	learned []consumption
}

type consumption struct{ rowCount, matchCount int64 }

// mergeByTime fills the page with the matches of least key.
func (w *Walk) mergeByTime() error {
	sourceCount := len(w.inputs)
	merge := timeMerge{Walk: w, heads: make([]Head, sourceCount), learned: make([]consumption, sourceCount)}
	for index := range w.inputs {
		merge.heads[index] = Head{Key: w.state.Sources[index].Bound, SourceRank: getSourceRank(w.plan.Order, index, sourceCount)}
		merge.learned[index] = consumption{w.inputs[index].rowCount, w.inputs[index].matchCount}
		merge.seekMatch(index)
	}
	merge.forecastHeads()
	if err := merge.loadFirstBatches(); err != nil {
		return err
	}
	for !w.isPageFinished() {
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
	if !w.state.HasFirstWatermark {
		w.state.FirstWatermark = w.state.Watermark.Key
		w.state.HasFirstWatermark = true
	}
	return nil
}

// loadFirstBatches reads every source before the first row after a start time in "oldest". Only a source that has a time then can
// end with rows without one, and it may lose that time before its head is the least.
func (m *timeMerge) loadFirstBatches() error {
	if m.plan.Order != api.OrderOldest || !m.state.HasStartTime() || m.state.IsBackward || m.state.RowOffset > 0 {
		return nil
	}
	for index := range m.inputs {
		for state := &m.state.Sources[index]; m.isAvailable(index) && !state.HasHead && state.Position.RowCount == 0 && !m.isPageFinished(); {
			if err := m.advance(index); err != nil {
				return err
			}
		}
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
		countsAsOldest := m.heads[index].Key == position.LastKey && m.inputs[index].batch.Start.Tail == position.TailAmbiguous
		isLate := countsAsOldest || m.heads[index].compare(m.state.Watermark) < 0
		m.deliverRow(index, isLate)
		if !isLate {
			m.state.Watermark = m.heads[index]
		}
		m.state.Sources[index].HasHead = false
	} else if err := m.loadBatch(index, m.forecastHeads); err != nil {
		return err
	} else if m.inputs[index].hasFailed {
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
		m.heads[index].Key = batch.Keys[current.offset]
	case batch != nil && batch.CountRows() > 0 && batch.End.Key == m.heads[index].Key:
	case batch != nil && (batch.CountRows() > 0 || batch.Rules.HasKey) && batch.End.Key.Compare(m.heads[index].Key) > 0:
		m.heads[index].Key = batch.End.Key
	default:
		return
	}
	state.Bound = m.heads[index].Key
	state.HasHead = hasMatch
}

// hasArrivedBehind reports whether the next buffered row of the source at index has arrived behind the position. A source that
// has consumed no row stands at getIdleHead, and had no row before its bound when it was last read.
func (m *timeMerge) hasArrivedBehind(index int) bool {
	current := &m.inputs[index]
	head := Head{Key: current.batch.Keys[current.offset], SourceRank: m.heads[index].SourceRank}
	// An inferred key is that of the row before, which may be the only one that has arrived.
	hasOwnKey := head.Key.HasValue() && !current.batch.HasInferredKey(current.offset, current.offset+1)
	return m.start.Sources[index].Position.RowCount == 0 && hasOwnKey &&
		head.Key.Compare(m.state.Sources[index].Bound) < 0 && head.compare(m.state.getIdleHead()) < 0
}

// getIdleHead returns the position of a source that has consumed no row. Later pages need not read that source, so a row that
// follows the first page may have arrived ahead of the reader.
func (s *State) getIdleHead() Head {
	if s.HasFirstWatermark {
		return Head{Key: s.FirstWatermark}
	}
	return s.Watermark
}

// GetResumeKey returns a key before which the source at index has only rows that are consumed or have arrived behind the position.
// It is position.FirstKey in the interleave.
func (s *State) GetResumeKey(index int) position.Key {
	switch current := &s.Sources[index]; {
	case current.Position.RowCount > 0:
		return position.FirstKey
	case current.Bound == position.LastKey: // Its rows have no time, and may lead the source once it has others.
		return position.FirstKey
	case current.Bound.Compare(s.getIdleHead().Key) < 0:
		return current.Bound
	}
	return s.getIdleHead().Key
}

// GetMaxHeadKey returns an upper bound on the key of the source's next row when it was last seen, if HasTimedHead. A token rounds
// Bound down by a fraction of its distance from the watermark, which does not precede the position.
func (s *SourceState) GetMaxHeadKey() position.Key {
	const roundingDivisor = 64
	bound := s.Bound.GetValue()
	return position.NewKey(bound + max(bound-s.Position.Key.GetValue(), 0)/roundingDivisor + 1)
}
