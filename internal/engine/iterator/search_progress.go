package iterator

// GetSearchProgress returns how many of the rows before s a search for that position has passed, and their total. Both
// are zero if no search is in progress.
func (s Start) GetSearchProgress(Method) (passedRowCount, totalRowCount int64) { return 0, 0 }
