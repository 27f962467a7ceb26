package bounds

import (
	"cmp"
	"slices"
)

// lookaheadPageCount is the number of pages over which SelectRefreshes spreads the reads of groups.
const lookaheadPageCount = 10

// SelectRefreshes returns the ascending indexes of further streams that a page of rowCount rows up to horizon should
// read, although it needs none of their rows. Otherwise many groups of an encoding can fall due on one later page. The
// result is empty unless whole groups share a lower bound.
func SelectRefreshes(bounds []Bound, horizon int64, rowCount int) (indexes []int) {
	groups := listDueGroups(bounds)
	if len(groups) == 0 {
		return nil
	}
	highs, groupCount := sortHighs(bounds), 0
	for pageCount := 2; pageCount <= lookaheadPageCount && pageCount*rowCount <= len(highs); pageCount++ {
		dueCount, _ := slices.BinarySearchFunc(groups, highs[pageCount*rowCount-1]+1, func(due dueGroup, key int64) int {
			return cmp.Compare(due.key, key)
		})
		groupCount = max(groupCount, (dueCount+pageCount/2)/pageCount)
	}
	for _, due := range groups[:groupCount] {
		if due.key > horizon {
			indexes = append(indexes, due.indexes...)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// dueGroup lists the streams of a group that share its least lower bound, key.
type dueGroup struct {
	key     int64
	indexes []int
}

// listDueGroups returns the groups in the order of their keys.
func listDueGroups(bounds []Bound) (groups []dueGroup) {
	const minSharedCount = groupSize / 8
	for start := 0; start < len(bounds); start += groupSize {
		due := dueGroup{key: Infinity}
		for offset, member := range bounds[start:min(start+groupSize, len(bounds))] {
			switch {
			case member.High != Infinity || member == Unknown || member == Ended:
			case member.Low < due.key:
				due.key, due.indexes = member.Low, append(due.indexes[:0], start+offset)
			case member.Low == due.key:
				due.indexes = append(due.indexes, start+offset)
			}
		}
		if len(due.indexes) >= minSharedCount {
			groups = append(groups, due)
		}
	}
	slices.SortStableFunc(groups, func(a, b dueGroup) int { return cmp.Compare(a.key, b.key) })
	return groups
}
