package api

import "slices"

// UnreadRows counts the rows that did not match, but might have if a part of them had been readable.
type UnreadRows struct {
	// CountsByReason counts each such row once, under one of its reasons, such as "encrypted".
	CountsByReason map[string]int64 `json:"counts_by_reason"`
	// UnknownSources lists the sources that may have further such rows, as when their own filter hides them.
	UnknownSources []string `json:"unknown_sources"`
}

// Add adds the counts and the sources of other, which may be nil.
func (u *UnreadRows) Add(other *UnreadRows) {
	if u.CountsByReason == nil {
		u.CountsByReason = map[string]int64{}
	}
	u.UnknownSources = append([]string{}, u.UnknownSources...)
	if other == nil {
		return
	}
	for reason, rowCount := range other.CountsByReason {
		u.CountsByReason[reason] += rowCount
	}
	u.UnknownSources = append(u.UnknownSources, other.UnknownSources...)
	slices.Sort(u.UnknownSources)
	u.UnknownSources = slices.Compact(u.UnknownSources)
}

// SumCounts returns the number of rows that were counted. It is a lower bound if there are UnknownSources.
func (u *UnreadRows) SumCounts() (rowCount int64) {
	for _, count := range u.CountsByReason {
		rowCount += count
	}
	return rowCount
}

// GetRowCount returns the value of unread_row_count, which is nil if the number is unknown.
func (u *UnreadRows) GetRowCount() *int64 {
	if len(u.UnknownSources) > 0 {
		return nil
	}
	return new(u.SumCounts())
}
