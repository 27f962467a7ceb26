package gateway

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// A node sizes its demands from estimates, and a wrong one would cost a second round trip. So once the demands are served, the
// streams with an iterator.Goal read on in rounds until the site has met it. A round depends only on the batches before it.

const (
	// maxGrowthFactor bounds the rows of a stream after a round, as a multiple of those before it.
	maxGrowthFactor = 8
	// roundMargin is the factor by which a round aims beyond its estimate, and minRoundRows the least that it adds.
	roundMargin, minRoundRows = 1.2, 8
)

// mayExtend reports whether the goal can need more rows of s, whatever the other streams hold.
func (s *siteStream) mayExtend() bool {
	return !s.sent.MeetsGoal(&s.asked.Demand.Goal) && !s.sent.HasEnded && !s.hasReachedLimit()
}

// recordKeys notes what planRound needs of batch.
func (s *siteStream) recordKeys(batch *iterator.Batch) {
	if !s.asked.Demand.Goal.IsByKey {
		return
	}
	for index := range batch.Matches {
		s.matchKeys = append(s.matchKeys, batch.Matches[index].Key)
	}
	switch {
	case batch.Spacing > 0:
		s.spacing = batch.Spacing
	case len(s.matchKeys) > 0 && s.matchKeys[0].HasValue() && batch.LowerBound.HasValue():
		s.spacing = max(measureSpan(s.matchKeys[0], batch.LowerBound)/float64(s.sent.RowCount), 1)
	}
}

func measureSpan(start, end iterator.Key) float64 {
	return float64(max(end.Major, start.Major) - start.Major)
}

// estimateRowsBefore returns the further rows that s has up to key, or zero if that is unknown.
func (s *siteStream) estimateRowsBefore(key iterator.Key) float64 {
	if s.spacing == 0 || s.hasEnded || !s.sent.LowerBound.HasValue() {
		return 0
	}
	return measureSpan(s.sent.LowerBound, key) / s.spacing
}

// planRound sets the demands of the streams that read on, and returns those. A further stream would change the plan only if it has a row up to end.
func planRound(members []*siteStream) (extended []*siteStream, end iterator.Key) {
	var total iterator.Progress
	for _, member := range members {
		total.MatchCount += member.sent.MatchCount
		total.RowCount += member.sent.RowCount * int64(max(member.rowCost, 1))
	}
	open := slices.DeleteFunc(slices.Clone(members), func(member *siteStream) bool { return member.hasEnded })
	if len(open) == 0 {
		return nil, iterator.LastKey
	}
	goal := open[0].asked.Demand.Goal
	for _, member := range open {
		goal.MatchCount = max(goal.MatchCount, member.asked.Demand.Goal.MatchCount)
	}
	maxRows := float64(min(goal.MaxRowCount, merge.MaxScannedRows)-total.RowCount) / float64(len(open))
	if maxRows <= 0 {
		return nil, iterator.FirstKey
	}
	if goal.IsByKey {
		matchRate := (float64(total.MatchCount) + 0.5) / float64(total.RowCount+1) // Rows without any match count as half of one.
		return planRoundByKey(members, open, goal, matchRate, maxRows)
	}
	return planTurns(members, open, goal, maxRows), iterator.LastKey
}

// planTurns extends the streams of open to the same number of turns of the interleave, which are expected to hold the matches of
// goal. A turn takes a window, or fewer rows if those hold merge.MaxTurnMatches/2 matches.
func planTurns(members, open []*siteStream, goal iterator.Goal, maxRows float64) (extended []*siteStream) {
	getTurnRows := func(member *siteStream) float64 {
		rowsPerMatch := float64(member.sent.RowCount) / (float64(member.sent.MatchCount) + 0.5)
		return max(min(float64(member.definition.Window), rowsPerMatch*merge.MaxTurnMatches/2), 1)
	}
	countTurns := func(member *siteStream) float64 { return float64(member.sent.RowCount) / getTurnRows(member) }
	commonTurns := countTurns(slices.MinFunc(open, func(left, right *siteStream) int {
		return cmp.Compare(countTurns(left), countTurns(right))
	}))
	heldCount, matchesPerTurn := 0.0, 0.5/(commonTurns+1)
	for _, member := range members {
		if member.sent.MatchCount == 0 {
			continue
		}
		heldCount += float64(float64(member.sent.MatchCount) * min(commonTurns/countTurns(member), 1))
		if !member.sent.HasEnded {
			matchesPerTurn += float64(member.sent.MatchCount) / countTurns(member)
		}
	}
	if heldCount >= float64(goal.MatchCount) {
		return nil
	}
	turnCount := math.Ceil(commonTurns + (float64(goal.MatchCount)-heldCount)/matchesPerTurn)
	for _, member := range open {
		if missingTurns := turnCount - countTurns(member); missingTurns > 0 {
			member.extendDemand(min(missingTurns*getTurnRows(member), maxRows), iterator.Key{})
			extended = append(extended, member)
		}
	}
	return extended
}

// planRoundByKey extends the streams of open that may have a row before the last match of goal.
func planRoundByKey(members, open []*siteStream, goal iterator.Goal, matchRate, maxRows float64) (extended []*siteStream, likelyEnd iterator.Key) {
	var keys []iterator.Key
	for _, member := range members {
		keys = append(keys, member.matchKeys...)
	}
	slices.SortFunc(keys, iterator.Key.Compare)
	end := goal.Horizon
	if int64(len(keys)) >= goal.MatchCount && keys[goal.MatchCount-1].Compare(end) < 0 {
		end = keys[goal.MatchCount-1]
	}
	least := slices.MinFunc(open, func(left, right *siteStream) int { return left.sent.LowerBound.Compare(right.sent.LowerBound) })
	start := least.sent.LowerBound
	if start.Compare(end) > 0 {
		return nil, end
	}
	likelyEnd = start
	if start.HasValue() && least.spacing > 0 {
		likelyEnd = estimateEnd(open, keys, start, end, float64(goal.MatchCount), matchRate)
	}
	for _, member := range open {
		if member.sent.LowerBound.Compare(likelyEnd) <= 0 {
			rowCount := member.estimateRowsBefore(likelyEnd)
			if member.spacing == 0 {
				rowCount = float64(member.sent.RowCount)
			}
			member.extendDemand(min(rowCount, maxRows), end)
			extended = append(extended, member)
		}
	}
	return extended, likelyEnd
}

// estimateEnd returns the key, from start to end, at which keys and the further rows of open are expected to hold matchCount matches.
func estimateEnd(open []*siteStream, keys []iterator.Key, start, end iterator.Key, matchCount, matchRate float64) iterator.Key {
	span := int(min(end.Major-start.Major, math.MaxInt64))
	offset := sort.Search(span, func(offset int) bool {
		key := iterator.Key{Major: start.Major + uint64(offset)}
		knownCount, _ := slices.BinarySearchFunc(keys, key, iterator.Key.Compare)
		expected := float64(knownCount)
		for _, member := range open {
			expected += float64(member.estimateRowsBefore(key) * matchRate)
		}
		return expected >= matchCount
	})
	if offset == span {
		return end
	}
	return iterator.Key{Major: start.Major + uint64(offset), Minor: start.Minor}
}

// extendDemand asks for about rowCount more rows, up to horizon.
func (s *siteStream) extendDemand(rowCount float64, horizon iterator.Key) {
	addedCount := min(int64(min(roundMargin*rowCount, math.MaxInt32))+minRoundRows, maxGrowthFactor*max(s.sent.RowCount, minRoundRows))
	if !s.definition.IsFiltered {
		addedCount = min(addedCount, max(s.asked.Demand.Goal.MatchCount-s.sent.MatchCount, 1))
	}
	s.demand = iterator.Demand{MinRowCount: s.sent.RowCount + addedCount, Horizon: horizon, IsEndUnlikely: s.demand.IsEndUnlikely}
}
