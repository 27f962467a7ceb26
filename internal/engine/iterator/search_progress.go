package iterator

import "encoding/binary"

// GetSearchProgress returns how many of the rows before s a search for that position has passed, and their total. Both
// are zero if no search is in progress.
func (s Start) GetSearchProgress(method Method) (passedRowCount, totalRowCount int64) {
	stored := decodeStoredHint(s.Continuation.Hint, s.Continuation.Key)
	if stored == nil || stored.stage == stageNone {
		return 0, 0
	}
	totalRowCount = s.RowCount
	if method.Class == ClassSeekable && stored.from != (selection{}) { // The search reads only the consumed ties.
		totalRowCount, _ = splitPosition(s.Continuation.Position)
	}
	return min(max(totalRowCount-stored.skip, 0), totalRowCount), totalRowCount
}

// splitPosition returns the count that follows the first byte of a Position, and the bytes after it.
func splitPosition(position string) (count int64, rest string) {
	if position == "" {
		return 0, ""
	}
	value, length := binary.Uvarint([]byte(position[1:min(len(position), 1+binary.MaxVarintLen64)]))
	return int64(min(value, maxRowIndex)), position[1+max(length, 0):]
}
