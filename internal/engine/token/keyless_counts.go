package token

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// A position without a key stores a count of marks and a count of ties once its source has changed or was restarted. The size
// bound reserves no space for them, so a full token replaces them by fields that it has in any case.

// writeFloorLevel encodes the payload at floorLevel, without the counts of as many sources as it takes to fit. It reports whether
// the payload fits. If not, f.state is unchanged.
func (f *fitting) writeFloorLevel() bool {
	if f.write(floorLevel, nil) {
		return true
	}
	original := f.state
	f.state = original.Clone()
	for _, index := range f.listSourcesWithCounts() {
		removeCounts(&f.state.Sources[index])
		if f.write(floorLevel, nil) {
			return true
		}
	}
	f.state = original
	return false
}

// listSourcesWithCounts returns the indexes of the sources that removeCounts applies to, first those that gain no marks by it.
func (f *fitting) listSourcesWithCounts() (indexes []int) {
	for index := range f.state.Sources {
		current := &f.state.Sources[index].Position
		hasCounts := current.Repeats.RowCount > 0 || current.TieCount > 0 && current.TieCount != current.RowCount
		if hasCounts && f.state.Sources[index].HasRemainingRows() && !f.token.Plan.Sources[index].Method.HasKey {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Compare(getRemovalCost(&f.state.Sources[left]), getRemovalCost(&f.state.Sources[right]))
	})
	return indexes
}

// getRemovalCost returns 1 if removeCounts marks further rows of current, or else 0.
func getRemovalCost(current *merge.SourceState) int {
	if repeats := &current.Position.Repeats; repeats.RowCount == 0 || repeats.MarksAllRows() || current.IsRestarted {
		return 0
	}
	return 1
}

// removeCounts keeps the anchor of current and its expected index, TieCount. RowCount only schedules the turns and reports
// progress, so it takes the value of TieCount. IsRestarted marks all remaining rows.
func removeCounts(current *merge.SourceState) {
	if repeats := &current.Position.Repeats; repeats.RowCount > 0 {
		current.IsRestarted = true
		repeats.RowCount, repeats.EndDigest = 0, 0
	}
	if current.Position.TieCount > 0 {
		current.Position.RowCount = current.Position.TieCount
	}
}
