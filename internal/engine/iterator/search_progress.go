package iterator

// GetSearchProgress returns how many of the rows before s a search for that position has passed, and their total. Both
// are zero if no search is in progress.
func (s Start) GetSearchProgress(method Method) (passedRowCount, totalRowCount int64) {
	stored := decodeStoredHint(s.Continuation.Hint, s.Continuation.Key)
	if stored == nil || stored.stage == stageNone {
		return 0, 0
	}
	totalRowCount = s.RowCount
	if method.Class == ClassSeekable && stored.from != (selection{}) &&
		s.Continuation.Position != "" { // The search reads only the consumed ties.
		totalRowCount, _, _ = cutVarint(s.Continuation.Position[1:])
	}
	return min(max(totalRowCount-stored.skip, 0), totalRowCount), totalRowCount
}
