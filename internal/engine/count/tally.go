// Package count counts the matches of a walk, by source and by month, without keeping a row.
//
// Each source is counted on its own: by its own count where that is exact, and otherwise by reading its stream. A row that
// may have been counted before is never counted again; the source is recounted instead.
package count

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Month counts the UTC months since January of the year 0.
type Month int64

const (
	// NoMonth holds the rows without a readable time.
	NoMonth Month = -1
	// EndMonth follows the last month that RFC 3339 can express.
	EndMonth Month = 10_000 * 12
)

func getMonth(rowTime time.Time) Month {
	year, month, _ := rowTime.UTC().Date()
	if index := Month(12*year + int(month) - 1); index >= 0 && index < EndMonth {
		return index
	}
	return NoMonth
}

func (m Month) getStart() time.Time {
	return time.Date(int(m/12), time.Month(m%12+1), 1, 0, 0, 0, 0, time.UTC)
}

// String returns the form "2024-03".
func (m Month) String() string { return fmt.Sprintf("%04d-%02d", m/12, m%12+1) }

// Histogram holds the positive counts of months.
type Histogram map[Month]int64

// add adds other times sign, which is 1 or -1.
func (h Histogram) add(other Histogram, sign int64) {
	for month, count := range other {
		h[month] += sign * count
		if h[month] == 0 {
			delete(h, month)
		}
	}
}

// GetTotal returns the sum of all months.
func (h Histogram) GetTotal() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// Tally holds the matches before the positions of a walk's state. Its slices are parallel to the plan's sources.
//
// Invariant: Months and Counts have the same sum.
type Tally struct {
	Months Histogram
	Counts []int64
	// RowsToScan is each source's estimate of the length of its stream, or zero.
	RowsToScan []int64
	// IsUnverified is true for each source whose position the count has accepted without proof.
	IsUnverified []bool
	// TimeHash is set only in a checkpoint. It identifies the settings by which the counted rows got their months, or is 0.
	TimeHash uint16
	// UnreadCounts is summed over the sources. LacksUnreadRows is true if the count began in a release without it.
	UnreadCounts    source.UnreadCounts
	LacksUnreadRows bool
	// WithheldCounts is the part of Counts that stands for content which the source has withheld. LacksWithheldCounts is true if the
	// tally comes from the checkpoint of a release without it.
	WithheldCounts      []int64
	LacksWithheldCounts bool
	// Terms is nil unless the count is a term report.
	Terms *TermTally
}

// HasShare reports whether the sums may hold rows of the source at index, whose state is state.
func (t *Tally) HasShare(index int, state *merge.SourceState) bool {
	return t.Counts[index] > 0 || state.RowCount > 0 && t.UnreadCounts != source.UnreadCounts{}
}

// NewTally returns the tally at the start of sourceCount sources.
func NewTally(sourceCount int) *Tally {
	return &Tally{
		Months: Histogram{}, Counts: make([]int64, sourceCount), RowsToScan: make([]int64, sourceCount),
		IsUnverified: make([]bool, sourceCount), WithheldCounts: make([]int64, sourceCount),
	}
}

func (t *Tally) clone() *Tally {
	return &Tally{
		Months: maps.Clone(t.Months), Counts: slices.Clone(t.Counts), RowsToScan: slices.Clone(t.RowsToScan),
		IsUnverified: slices.Clone(t.IsUnverified), UnreadCounts: t.UnreadCounts, LacksUnreadRows: t.LacksUnreadRows, Terms: t.Terms.clone(),
		WithheldCounts: slices.Clone(t.WithheldCounts),
	}
}
